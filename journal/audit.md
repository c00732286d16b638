# What the audit has measured

These runs of [the audit](../docs/testing.md#the-audit) are from before wire format 3, but for [the last section](#the-promises-at-2430dbf).

## Figures

A run judges about 50,000 calls, events and faults. All figures are from one shared 32-core machine, on loopback. Waits
end when the client has the event. These are from the first audit, at a load average of 55 or more.

| | measured | promised |
| --- | --- | --- |
| 20 nodes, 2 down, 1 MB, 15% loss: the worst block's nodes within 1 s, unrepaired | 100%; longest wait 0.25 s | 99% |
| the same at 30% loss: within 3 s | 100%; longest wait 0.27 s | 99% |
| latest report of a missing slot in those two | 2.72 s | 3 s |
| slowest of 1,200 proofs, from one node of five to all, at 15% loss | 0.33 s | 3 s |
| slowest restart, in a whole run | 0.74 s | 1 s |
| catching up from an empty disk, 8 MB blocks | 82 MB/s | 40 MB/s |
| most memory, through twenty forks of 8 MB | 90 MB | 160 MB |

The first three rows are from those tests run alone. Beside seven other tests, at a load average of 90 to 170, they
missed: some blocks completed on their leader alone, and missing slots took up to 3.4 s. Catching up with 1 MB blocks
fell as low as 10 MB/s. No safety rule was broken by that.

**At `7719002` the ordinary audit passes, all 143 tests,** in 78 s on 12 cores, and no timing was missed. A run before it
caught up with 200 kB blocks at 39.9 MB/s, beside seven other tests, and failed one test that was still being written:
its altered shreds were all refused at once, so it had not reached I7. They now come in the name of each shred's parent.

The tests of I7 alter a shred in seven ways, as a stranger and as a validator. A node that got only `k` true shreds of each
set among them completed the block unrepaired, relayed exactly what it owed, and served nothing false. With 15% loss, restarts
and a flood besides, the longest wait was 53 ms. They check that a set was doubted. The breakage `bare-unchecked`
shows that the audit notices a node that trusts bare shreds.

## At full size

`tests/audit/run --benchmark -k TEST`, one at a time, with nothing else running, real syncs on that machine's one disk, and
the node of `7719002`. Blocks are of 8 MB, every 400 ms. Each row is one run, and no run is left out.

| test | | measured | most memory | takes |
| --- | --- | --- | --- | --- |
| `through_loss_with and 15` | passed | 30 nodes, 3 down: all within 1 s, unrepaired; median wait 31 ms, longest 66 ms | 67 MB | 75 s |
| `through_loss_with and 30` | passed | the same at 30% loss: all within 3 s; median 41 ms, longest 77 ms | 69 MB | 70 s |
| `twenty_forks` | passed | a restart took 48 ms | 80 MB | 13 s |
| `an_empty_disk_catches` | passed | 82 MB/s | 65 MB | 18 s |
| `flood_of_junk` | passed | all within 1 s, unrepaired; median wait 8 ms, longest 13 ms | 72 MB | 44 s |
| the same again | passed | median 8 ms, longest 69 ms | 75 MB | 42 s |
| and again | passed | median 10 ms, longest 32 ms | 73 MB | 42 s |

In the floods the kernel counted at least 311,000 junk datagrams at the socket in every second, and the socket dropped
none, though `net.core.rmem_max` was only 4 MiB. Nine in ten are whole shreds of the present slot, in a member's name, with a
wrong tag; the rest are random bytes. There is 15% loss besides, and one validator of eight relays nothing.

At `e5bf736`, `hundreds_of_proofs` passed too: the slowest of 1,200 proofs took 0.32 s. The tests of loss write 540 MB/s,
and at a load average of 100 they then failed: hardly a block completed beyond its leader, and nodes held up to 312 MB.
Neither has been repeated. The other tests have not been run with their timings asserted.

One change to the node followed, `fd8b14a`; with it `flood_of_junk` passed again, with a longest wait of 11 ms.
`siege` is in [the benchmarks](earlier-figures.md#many-nodes-on-one-machine).

## Bugs that it found

| what was wrong | found by |
| --- | --- |
| A node that restarted just after its root moved never reported the empty slots below that root. | `all_slots_are_accounted_for` |
| A restart made a node answer recorded requests again. | `answered_once` |
| A leader of consecutive 8 MB slots held up to 162 MB. | `memory_is_bounded` |
| A node that was not ready said `NOT_FOUND` of a block that was pruned in mid-read. | `a_node_that_is_behind_claims_nothing` |
| In a small cluster every push of a proof could be lost: 2 of 1,200 took over 3 s, and with hundreds of proofs held, up to 42 s. | `hundreds_of_proofs` |
| After a change to R3, a leader that handed out two whole versions outside the trees was never reported. | `a_split` |
| `grpcio` could not use the Unix socket without an option that no document named. | every test |
| At `e5bf736`, under 300,000 junk packets a second, the socket overflowed: in two runs, 18 and 1 of 61 blocks needed repair, and took up to 1.61 s. [Other threads now sift a flood](packet-io.md#a-flood-goes-to-other-threads). | `flood_of_junk` |
| An engine that awaited each proposal filled the disk of a node that was catching up, and the node never recovered. | `awaits_each` |
| A follower that had heard from nobody became ready as soon as the running epoch listed it, because its survey of no upstreams passed for a complete survey of the validators. | `a_node_that_is_behind_claims_nothing`, in `test_churn.py --churn 60` |
| The protocol did not specify the Reed-Solomon code, `AskRelayMap`, or the order of headers and of a proof's halves. | `test_vectors.py`, `test_wire.py` |

## The promises at `2430dbf`

An independent review ran its fault trials once each against the release build, to check [the promises of `cfd07c8`](promises.md#the-promises-of-cfd07c8-as-they-stood-at-8f3efd57).
Two checks were made stricter first: `StreamBytes` may no longer leave out a block that is pruned, and a proof that is told during a disk fault must be kept.
The machine was not quiet. The trials' own 200 nodes, and some builds, took the load average of its 32 cores to 430.

| trials | runs | held | raised an alarm | did not finish | what the records hold |
| --- | --- | --- | --- | --- | --- |
| storage and faults | 136 | 120 | 10 | 6 | 104,081 blocks, 1,146,506 reads, 3,585 kills, 528 wiped disks, 207 power cuts, 648 cuts, 295 pauses, 3,299 proofs |
| syncing, followers and signers | 71 | 69 | 2 | 0 | 310,677 calls, 349,258 events, 10,265 heights |
| the audit, with `--long` | 270 | 268 | 1, and bug 85 as expected | 0 | |

No record shows a wrong byte, a lost block or a slot that an honest node signed twice. These are all the alarms. The 16 of the first row were run once more, a few at a time, to trace them.

| trial | alarm | what its record shows | second run |
| --- | --- | --- | --- |
| `memory` | A node held 185 MB. | **Bug 48.** Its syncs took 8 s while it went on leading, so it held three unsent blocks of 8 MB beside a full queue for the disk. That queue has since been cut by 8 MiB. | 139 MB |
| `slow_leaders` | 11 blocks needed repair. 4 were refused. | The repairs are **bug 65.** The refused calls left the client less than 0.1 s before their time ran out. | 8 needed repair, and none was refused |
| `feeders_that_withhold_in_tiers`, seed 2 | Followers waited over 3 s. | **Bug 76.** | none |
| `chaos_ports` | A final root was refused. | The check is wrong. The client had named another start before the first had come, and `root_refused` is then promised. | none |
| `switch` | 12 slots had no verdict in 3 s. | The client was 8 s behind the events. It read each block's completion within 2 s after it had judged. | held |
| `views_kills`, `everything` | 7 slots had no verdict in 3 s. | The client was 5 to 7 s behind a node that was catching up, and killed it before it had read that far. So the records cannot show the verdicts. | held |
| `subscribers` | No subscriber was refused, and the events lacked forks. | The client was 36 s behind. That step alone, in a trial of its own, had exactly 46 of 300 refused, as it should. | held |
| `broken_paths` | No `ready` event came. | The node's log has it in time. The client read it 0.2 s after it had judged. | held |
| `codes` | A late block was refused. | The client made the call 1 s after the slot's end, and not 0.7 s. | held |
| `odd_settings`, seed 1 | 3 blocks were not streamed in 10 s. | The stream ended with `RESOURCE_EXHAUSTED` for the first of them, as promised. The client read that after 12 s, behind pieces of 1 kB. | held |
| `joiner_files` | Filling in took over 60 s, twice, and the trial ran out of time. | The slow client had let the chain grow for minutes. The node had gone back over 2,500 and 7,000 slots, and had 300 to 360 left. | held |
| `files`, `archive_files`, `late_join`, `views_late_join`, `odd_starts` | They ran out of time, with no violation. | Each round reads the whole chain back while it grows, so a slow client never ends. | held |
| `long_chain`, of storage | It ran out of time, with no violation. | It had 4,326 of its 4,600 blocks. | held |
| the audit's `disk_smaller[clock]` | The chain did not grow. | At a load average of 55 to 95, three nodes could not take blocks of 8 MB: one's socket dropped two thirds of its datagrams. For 50 s hardly a block completed beyond its leader, as the README's limits say of overload. | none |

`upstream_that_poses_as_another` held, although bug 55 is open. The audit's new tests of a hostile majority found bug 85, which the fix of bug 19 had made: that test passes at `cfd07c8`.
Its other new tests have not been run against nodes that are broken on purpose.

### A test that passed only on a slow machine

`test_an_epoch_at_every_height_grows_neither_memory_nor_the_folder` was written on a busy machine, and failed on a quiet one: 38 MB after 400 epochs, against 22 after 100.
A node keeps the epochs of the slots that are still live (D9). At 40 epochs a second that is up to 260 of them, and the first 100 heights were over before that level was reached.
In 16 runs each, the node of `cfd07c8` and the present one gave the same curve, which flattens at 32 to 36 MB. So the test measured the machine's speed. It now waits every 40 heights
until the old epochs are gone. Its heights, its members and both its limits are the same.

## The promises at `b8901cb`

The check was repeated on the release build, with the 207 earlier runs and 73 runs of 34 new trials, which have a checker of their own. Every promise now has a trial. 99 held and 19 were broken.
The records hold 86,461 blocks, 3,771 kills, 552 wiped disks, 326 power cuts and 102 restarts of a whole cluster. None shows a wrong byte, a lost block or a slot that an honest node signed twice.

All 43 trials that failed at `cfd07c8` held. The check found bugs 147, 148 and 152, and showed the open bugs 29, 69, 80, 85, 105, 106 and 112 on plain processes, each with a control that held.
It did not try bugs 66, 67, 86, 102 and 109 to 111, hostile relay maps, garbling relays, limited links or narrow routes.

The machine was not quiet: its load average was 100 to 380. Seventeen old trials raised an alarm or ran out of time. The records of sixteen show a client that lagged or saturated cores, and they held in a second or third run.
The other showed bug 152. So this check says little about timeliness.

Four more testers attacked the same build at the same time, and six the fixes that followed. They found most of the bugs from 113 on. "Held" above means only that those trials saw no breach.

## The promises at `84e0ec9`

The check was repeated after the fixes of bugs 112 to 160: 323 runs, of which 300 held, at a load average of 100 to 500. No record shows a wrong byte, a lost final block or a slot that an honest node signed twice.
Twelve alarms were the open bugs 29, 69, 80, 85, 105 and 148, and two new ones that fixes had caused, 174 and 177. These are the other eleven.

| trial | alarms | what the record shows |
| --- | --- | --- |
| `bigcatch` | 1 | Ready after 31.5 s, where 30 are allowed. It took 17 s on quieter cores. |
| `views_kills` | 2 | Slots without a verdict. The client read events up to 2.4 s late, and the node was killed meanwhile. That is put down to the client, but no run of this trial held. |
| `chaos_followers`, torn backups | 4 | `AddEpoch` gave the documented `DATA_LOSS`. They held once the client called again, as the .proto says. |
| `chaos_stakes`, `chaos_archives` | 2 | Epochs without `last_slot` that come oldest first are refused, as documented, and the client never takes the remedy. |
| `upgrade` | 2 | A mistake in the trial. They held once it was corrected. |

One lead was followed later, and gave [bug 190](bugs/190-ready-before-the-configs-start.md): if slots follow consensus, a restarted node could say `ready` for up to 3 ms before it said `not_ready`.

## The promises at `d1fd3b9`

First 29 of the trials ran on a quiet machine, with `views_kills` and the main ones on timeliness, and all held. Then an independent tester ran all 282, unchanged, at a load average of 170 to 430. 265 held.
No record shows a wrong byte, a lost or denied final block, or a slot that an honest node signed twice.

| runs | what the record shows |
| --- | --- |
| 7 | The bugs 29, 69, 80, 85, 105 (twice) and 148, which were open then. |
| 1 | Bug 203, which was new. |
| 1 | `archive_damage` wanted an error, and the node gave the right bytes from its cache. |
| 6 | A time limit, or a client that lagged by up to 25 s. Each held in one repeat on quieter cores. |
| 2 | Late blocks on saturated cores, in `waves_direct` and `feeders_that_withhold_in_tiers`. Their packets were not traced. Each held in one repeat. |

The earlier alarms of `views_kills` were provoked again on one core, with the nodes' events logged. The node had given each verdict within 3 s, and the client was up to 5 s behind.

The tester also wrote a run of mixed faults with a checker of its own, which caught five of five faults that were planted in a record. Its 48 seeds had 2,813 starts, 1,006 power cuts and 330 empty, old or torn disks.
Eight alarms were mistakes of that checker, of which four rules were corrected, and one a client that lagged by 70 s. In the last, SIGTERM ended a process 21 ms after it was spawned, before it had a handler.

Three more testers attacked the same build, and others the fixes that followed. They found most of the bugs from 186 on.

## The promises at `8100249`

An independent tester adapted the saved trials anew, and made 576 runs, of which 533 held, at a load average of 40 to 440. The records hold 206,217 final blocks, 12,809 kills, 1,108 power cuts and 2,246 wiped disks.
None shows a wrong byte, a lost or denied final block, or a slot that an honest node signed twice.

No limit, workload or seed was changed. Four of the seven adaptations rest on [promises that a fix has narrowed](promises.md#promises-that-a-fix-has-narrowed): the clients name the root or none after a restart,
call again after `DATA_LOSS`, mark their latest epoch, and give epochs newest first after a refusal.

| alarms | what the record shows |
| --- | --- |
| `failing_disk`, and a new trial | Bug 250, which was new. |
| new trials of known issues, `codes`, `memory` | Bugs 29, 69, 80, 105, 141, 189, 203, 207, 231 and 234. |
| `bigcatch`, in 3 of 4 runs | Over its 30 s, on starved cores. |
| `waves_direct`, `rolling_restart`, `a_tenth_down` | Late blocks at a load of 146 to 387. Their packets were not traced. Each then held twice. |
| `switch`, `subscribers` | A client that lagged by 8 and 15 s. |
| `archive_damage` | It wants an error, and got the right bytes. |
| seven other trials | A mistake of the trial, or something that an adaptation then covered. |
| the audit's `narrow_the_link`, and its long `a_withholder` | Each failed once in three runs on the overloaded machine. In the first only the relays met the narrow route, and in the second the test's own peer lacked a relay map. The first is [bug 277](bugs/277-a-test-of-narrow-routes-failed-by-chance.md). The cause of the second was not found. |

It did not reach P99, an archive on S3, or limited links. Only the project's own tests reach P35, P58, P108, P110 to P112 and P114.

Three more testers attacked the same build, and others the fixes that followed. They found most of the bugs from 236 on.

## The promises at `0a78825`

Another independent tester ran the whole list once more, unchanged, at a mean load of 160: 253 runs, of which 240 held. The records hold 83,371 final blocks, 4,595 kills and 340 power cuts.
None shows a wrong byte, a lost or denied final block, or a slot that an honest node signed twice. The trials of bugs 234 and 250 now held.

| alarms | what the record shows |
| --- | --- |
| 8 | Bugs 29, 69, 80, 105, 141, 189, 207 and 231, which are open. |
| `narrow_the_link` | Bug 277, in the test. |
| `readers` | Five nodes that were starved of processor time made hardly any progress with blocks of 8 MB for 280 s, and 30 reads timed out. They recovered, and read everything back. `cfd07c8` does the same on one core. It held twice more. |
| `waves`, `feeders_that_withhold_in_tiers` | Four late blocks, and a wait of 3.26 s, on saturated cores. Each held at a load of 60. |
| `archive_damage` | As before. |

`bigcatch` held, in 15 s. In single runs beside it `d1fd3b9` took 10 s at half the load, and `cfd07c8` 32 s.

## The promises at `591456a`

A third independent tester ran the whole list, unchanged, at a mean load of 211: 253 runs, of which 241 held, and 26 random ones with a new seed, which all held. The list's records hold 90,771 final blocks, 4,617 kills and 312 power cuts.
None shows a wrong byte, a lost or denied final block, or a slot that an honest node signed twice.

| alarms | what the record shows |
| --- | --- |
| 8 | Bugs 29, 69, 80, 105, 141, 189, 207 and 231, which are open. |
| `storm_views`, `capacity` | Bugs 282 and 291. |
| `later_waves` | Six blocks were up to 0.38 s late, while nodes waited for a core 21 times as long as they ran. It held with less load. The packets were not traced. |
| `archive_damage` | It wants `DATA_LOSS`, and gets the right bytes, since verified headers are cached for 5 s. It holds after a pause. |

Its 50 runs of new trials, for TLS, followers, replays and a lying S3 among others, found bugs 281 and 287.
It also ran trials without four of the adaptations, and found that those hide where fixes have narrowed P50, P83, P86, P88 and P89. The table of promises now counts every narrowed promise as broken.

## The promises at `dce9fa4`

A fourth independent tester ran the whole list, unchanged, after the last change of the code. Nothing else ran, but the trials themselves made a mean load of 70 on 32 cores. Of 253 runs 243 held, and no new bug was found.
The records hold 96,385 final blocks, 4,697 kills, 393 power cuts and 1,405,246 reads that were checked by their hashes. None shows a wrong byte, a lost or denied final block, or a slot that an honest node signed twice.

| alarms | what the record shows |
| --- | --- |
| 8 | Bugs 29, 69, 80, 105, 141, 189, 207 and 231, which are open. |
| `archive_damage` | As before. |
| `refusals` | A start that was refused after the store had opened dropped the unclaimed sets of an unfinished rival, as any start does. The trial wants no byte changed, which is more than P61 says. It repeated 4 times in 60, and once in 60 at `591456a`. The trial was left as it is. |

The trials of bugs 282, 287 and 291 now held, and that of bug 281 still fails. The other fixes since `591456a` have no trial of their own in the list.
