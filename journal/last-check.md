# The last check of the promises

A model that wrote none of the code made this check, from the brief, the manual and the .proto. It ran on 32 shared cores at a load of 40 to 350, so it says little about speed.
It began on `72adb8e6`, and was repeated on `50159759`, which has all but the last few changes to the control law.

**No record shows a wrong byte, a lost block, or a slot that was signed twice by a validator that books.** It found two bugs, which are both fixed:

- **[2900](bugs/2900-a-short-queue-was-taken-for-a-lossy-path.md).** Behind a short queue, a grant fell by only a tenth a second, and 1 to 29% of the signed blocks were on time.
- **[2901](bugs/2901-a-number-had-many-encodings.md).** A number on the wire had many encodings.

## The storm

[The storm](../tests/audit/README.md#the-storm) has ten validators in four lanes, a follower, a spare and two copies of keys. Each has a network namespace and an image of ext4 or XFS.
Most have 2, 4 or 8 shards and forget old blocks. Stakes change every 50 slots, and clients send votes, messages and questions all the time.
Three threads draw faults at once: of processes and disks, of the network, and of the hosts that share a key. A power cut stops the file system without flushing it.

| build | runs | entries | power cuts | kills and stops | empty, old and full disks | pauses, partitions and overloads | blocks read and hashed | messages | forgettings | blocks refused as booked by another process |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `72adb8e6` | 6 | 933,451 | 368 | 93 | 70, 10, 52 | 69, 31, 20 | 79,137 | 33,632 | 1,325 | 273 |
| `50159759` | 3 | 458,078 | 242 | 41 | 31, 4, 44 | 41, 23, 3 | 40,358 | 17,136 | 698 | 90 |

In each run, 15% loss with one validator down left every block on time, and so did the time from 15 s after the last fault.

**Signing twice.** Nine validators book, and each of their processes gets the false floor 0. Three hosts hold one of those keys, and take over from each other by force.
Each is asked for other bytes in every slot of that key, and again after each start. Meanwhile their keepers lose power, up to eight at once.
The tenth validator does not book, and its two hosts sign across a partition. Those are all the slots that were signed twice, and every node reported each of them.

**Do the faults bite?** Earlier cuts went by port, and [leaked under shards](breaking-wire-7.md). These go by address at a router, and a rule checks that no block crossed one.
Each power cut must lose a file that was not synced. There were three controls:

| control | what the rules said |
| --- | --- |
| No validator books. | Two slots were signed twice in 40 s. |
| The node's syncs do nothing. | After the first power cut, its folder did not open. |
| 22 entries of a sound record are falsified, one at a time. | Each was noticed. One was not at first, since a refused `ForgetBefore` excused reads. The rule was mended, and the records were judged again. |

Two runs raised false alarms. In the first, the client fell 56 s behind its events and the run gave up, with two messages unread. In the other, it resumed from genesis in a lane
in which it had joined late, and got the documented `OUT_OF_RANGE`. The client was changed both times, and no rule.

## The control law

Ten nodes are offered 12 MB/s in four lanes, and each link inwards then shrinks to 5 MB/s. The figures are for 3 to 18 s after that, and each is one run.

| queue | build | leaders were told, MB/s | signed, MB/s | signed and on time, % of pairs |
| --- | --- | --- | --- | --- |
| 200 ms | `72adb8e6` | 3.4, 3.4 | 3.3, 3.0 | 95, 98 |
| 200 ms | `50159759` | 3.5, 3.1, 3.5 | 3.4, 3.3, 3.3 | 98, 97, 93 |
| 3 ms | `72adb8e6` | **5.9, 8.5, 6.6** | 5.2, 7.5, 6.2 | **29, 1, 17** |
| 3 ms | `50159759` | 2.9, 2.8, 2.9 | 2.6, 2.6, 2.7 | 95, 97, 94 |

In the first 3 s, only 20 to 65% were on time under `50159759`. Five seconds after the links had mended, all blocks were taken in five cases of six. In the sixth, 23 of 80 were refused.

## The survey of jumbo paths

Among 64 validators at an MTU of 9,000, with 2.5 MB/s under `72adb8e6`, the router began to drop long datagrams without a word.

| hop | pairs on time in the first 14 s | in the next 10 s | bytes in jumbo datagrams |
| --- | --- | --- | --- |
| none | | all | 97% |
| one member behind 1,500 | 99.9% | all | 95% |
| one member behind 1,280, inwards | 99.8% | all | 94% |
| 1,500 between two tenths of the members | all | all | 92% |
| 1,500 between two halves | 93% | all | 34% |

So the survey works as promised. But the last case passes for overload: leaders were told 3 MB/s in place of 74, and still were after 24 s.

Under `50159759` the machine was busier. Leaders were told 2 MB/s before any hop narrowed, and refused nearly a quarter of the blocks. What they signed was on time after each change, though only 64% in the
first 14 s of the last. Run side by side, both builds fell to 2 MB/s once, and both stayed at 71 once. So that was the machine.

## Old folders

The three folders of each of formats 4, 5, 6 and 7 were migrated, verified and read through a running node, under both builds. All 1,044 blocks had the bytes that their maker wrote,
and every listed block, proof and epoch was there. Formats 4 to 6 first need `last_slot` in the validator file, as the changelog and the error say.

Six nodes of `cc66ecaa` lost power under load in four lanes, once on each schedule. The new build verified their folders, gave every completed block with no peer, and went on.
The trial that carries a proof across that upgrade could no longer start the old release. It passes since that was mended.

## Fuzzing

Each of the twelve targets ran for 10 minutes on `72adb8e6`, and three of them stopped early. `datagram` and `message` found bug 2901.
`store` took a right refusal for a failure, when its input had removed every segment. Those three then ran for 10 minutes with the fixes, and found nothing.

The targets that run a whole node or a migration made only 6,000 to 16,000 runs each, and `store` 52,000. `protocol` and `stripes` play each input with several shards too.

## Scenarios

Forty scenarios of the project's benchmarks and studies were simulated on the fresh seed 94263. Each that failed or was late also ran under `cc66ecaa`.

| simulated | build | result |
| --- | --- | --- |
| 23 files at their full size, the largest with 1,000 and 2,000 nodes | `72adb8e6` | held |
| smaller than the file says: `gigabit` (100 nodes), `ambush` (150), `all-propose` (24 slots) | `72adb8e6` | held |
| the same: `promise`, `ordinary`, `whales-down` and `withholding` (400 nodes), `burst` and `sybils` (300), `bad-neighbours` (250), `sixteen-lanes` (200), `ten-thousand` (2,500) | `50159759` | held |

| late or failed | now | `cc66ecaa` |
| --- | --- | --- |
| `packet-limit` | **Three blocks were late,** and the p99 was 2,122 ms. | held, at 765 ms |
| `allowance` | The worst block had 87% on time. | 0% |
| `policed` | 64% of the signed bytes were on time, or 2.4 MB/s. Under `50159759` that was 66%, but only 1.4 MB/s. | none |
| `a-third-withholds`, with 150 nodes, which is outside the promise | Three blocks were late, and the p99 was 1,945 ms. | 1,972 ms, over fewer slots |
| `zones-after-a-storm` | Five blocks were late, all during its 50% loss. | late then too |

So `packet-limit` is worse than in the last release on this seed. It is marginal in both for its first 3 s, until leaders give up zones.
In a separate run of its first 12 slots, the file's own seed had two late blocks under `cc66ecaa`, and none now.

`promise` and `sixteen-lanes` also held at their full 2,000 nodes under `50159759`, on seed 94264, with a p99 of 154 and 182 ms. There was no time for the other smaller runs at full size.

**On real processes the machine was too busy to show whether anything has got worse.** These are all the runs, on seed 94263. Other work took up to all of the cores, and changed from run to run.

| scenario | pairs within 1 s under `50159759` | under `cc66ecaa` |
| --- | --- | --- |
| `first-light`, `one-city` | all; held | not run |
| `rough-links` | **76%, failed;** then 93%, and held for the blocks within the promise's bounds | not run |
| `forks-and-restarts` | **1%, failed;** then 93%, and held likewise | not run |
| `full-size` | **98% and 10%, both failed** | 82%, failed |
| `siege` | **72%, failed** | 33%, failed |
| `real-lanes` | **86%, failed** | 4%, failed |

None of them reported lost data or a wrong block. `thousand`, `many-small` and `small-committee` need all 32 cores, and `two-thousand` many machines, so those were not run.

## The verdicts

The numbers up to Q133 are those of [the earlier verdicts](last-verdicts.md). A promise that an open bug contradicts is *broken*, whether or not that bug was run.
*Trials* means one run each of eight of [the trials](trials.md), on small blocks under `72adb8e6`. Seven passed. The eighth had 643 kills, many with torn writes, and an archive.
It broke no rule, but its client lagged and 4% of its pairs were late.

### Promises that are new or changed

| | promise | verdict |
| --- | --- | --- |
| Q134 | A message of up to 16 MiB arrives whole, from its true sender, at most once, and before those that are sent after its success. | held |
| Q135 | Success means that the listener's queue has it, and `kestrel-not-delivered` that nothing arrived. An answer is the listener's own. | held |
| Q136 | A slow listener or a bulk transfer holds up no other topic, vote or block. `SendToLeaders` reaches the coming leaders. A follower can read votes. | not checked |
| Q137 | No copy, spare, wiped disk or false floor makes a validator that books sign twice, while under a third of its keepers are faulty. This replaces the signer's fencing in Q113. | held; clocks were not set wrong |
| Q138 | A block that was not booked fails unsigned, with `kestrel-no-block`. Signing resumes once two thirds of the keepers are in reach. | held |
| Q139 | `ForgetBefore` is durable, needs `allow_forgetting`, and takes no later block, root or proof. Earlier slots give `OUT_OF_RANGE`. | held, on full disks too |
| Q140 | The space of forgotten blocks comes back within seconds. | not checked |
| Q141 | A node keeps every promise with any number of shards. | **broken:** 2644; it held in the storm, with up to 8 |
| Q142 | Any MTU from 1,280 to 9,000 works with no setting. A hop that narrows in silence makes blocks late for about 13 s at most. This replaces Q125's size. | held |
| Q143 | Among 60 members or more, paths are jumbo once both ends' samples have passed. | held among 64; **broken** among 2,000: 2700 |
| Q144 | Leaders keep to what the network carries, within a second or two, and what they sign is on time. | **broken:** 742, 2400, 2642, 2704, and `policed` above |
| Q145 | A block beyond the capacity is refused before any of it is signed. | held |
| Q146 | A vote may have 16,384 bytes, and is encrypted. | held; the cipher was not checked |
| Q147 | An epoch can change the slot time, or turn on a feature. `await_start` and `CompareClocks` work as the manual says. | not checked |

### The brief

| | promise | verdict |
| --- | --- | --- |
| Q1, Q3, Q8 | Only the signed bytes complete. Versions are never combined, and a completed block never changes. | held |
| Q2 | Every shred is checked against the signed root. | held in the scenarios that garble, and in the fuzzing |
| Q4, Q5 | Each node reports an equivocation, with a proof. | held, within the README's bounds; but see 2644 |
| Q6 | 99% of nodes are on time, at 15% loss with a tenth down. | **broken:** 66, 182, 351, 490, 749, 848, and `packet-limit` above; it held in the storm |
| Q7 | The rest repair within 3 s, or report the slot missing. | **broken:** 69, 138; in the storm every slot got a verdict, which was not timed |
| Q9 to Q11 | A restart keeps the chain, and only losers are pruned, after the root has moved. | held |
| Q12, Q14 | Twenty forks are followed and pruned. Dead relays starve nobody. | held in the scenarios; memory was not measured |
| Q13 | 8 MB reach 2,000 validators every 400 ms. | **broken** on real machines: 2700 |

### The manual

| | subject | verdict |
| --- | --- | --- |
| Q15, Q16, Q18, Q19 | `Publish` ends, tells the truth, and signs once. | held |
| Q17 | A rightful `Publish` is taken. | **broken:** 380, 2501 |
| Q22, Q23, Q25, Q28 to Q31 | Events, resuming, streams, reads and ranges. | held; the order of events was checked only for roots |
| Q24, Q49 | Each slot gets a verdict. | held, untimed |
| Q35, Q37 | Proofs are durable, and reach nodes that were away. | held |
| Q39, Q40, Q42 | Roots are durable and fetched, and a node that is behind is not ready. | held |
| Q46 | A node catches up after any fault. | **broken:** 660, 725, 2026; it held in the storm |
| Q48, Q50, Q52 | Slots that follow consensus. | held, with slots in order |
| Q54 | Epochs change stakes, and are durable. | held |
| Q59, Q61, Q64 | Lanes and cuts. | held; Q61 in the trials |
| Q65, Q67, Q69 | Transports and votes. | held in the trials; votes **wait behind blocks** on a link that is overstated: 2021 |
| Q72 to Q74, Q76 | Joining late, filling in, and followers. | held; Q74 in the trials |
| Q77 | Followers feed in no ring. | **broken** with release 0.1.0: 1285 |
| Q83, Q85, Q89, Q96, Q102 | Power cuts, full disks, clean stops, backups and `inspect`. | held |
| Q90 | The archive loses nothing through kills. | held in the trials |
| Q94 | The local limit is kept. | **broken:** 1567, 1646, 1660, 1881 |
| Q99, Q101 | Old folders open whole. | held |
| Q112 to Q119 | Spares, handovers, twins, moves and reloads. | held, mostly in the trials |
| Q126 | Overload is flagged, and ends. | **broken:** 401, 652; in the storm the nodes always recovered |
| Q127, Q128 | Hostile peers. | **broken:** the open bugs under *Attacks* |
| Q129 | Memory is bounded. | **broken:** 203, 561, 748, 1115, 1470 |

**Not checked here:** Q20, Q21, Q26, Q27, Q32 to Q34, Q36, Q38, Q41, Q43 to Q45, Q47, Q51, Q53, Q55 to Q58, Q60, Q62, Q63, Q66, Q68, Q70, Q71, Q75, Q78 to Q82, Q84, Q86 to Q88, Q91 to Q93,
Q95, Q97, Q98, Q100, Q103 to Q111, Q120 to Q125 and Q130 to Q133. They are refusals, limits, damage, access and tools, for which [the project has tests](promises.md#the-checks-of-each-promise).
