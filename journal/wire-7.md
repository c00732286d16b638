# Wire format 7: one envelope

[The protocol](../docs/protocol.md#5-datagrams) specifies the format. This page has the reasons for its envelope, what was wrong in the first specification, and what it costs and gains.
Figures are calculated unless they say otherwise.

## The problem

Format 6 put one shred or one message in each datagram, with one tag, and nothing else. That had five costs.

- A jumbo path carried as many datagrams as an ordinary one: 348 for a block of 250 kB, where 53 would do (simulated). A path under an MTU of 1,460 carried no block at all.
- A receiver could not see what it had missed, so loss and liveness took probes, and overload took twelve detectors that guessed from round trips.
- The kernel had no byte by which to steer a datagram to a shard.
- Votes could be read on the way, and could not be longer than a datagram.
- Any new message needed the whole cluster to pause.

Nothing that a leader's key signs, and nothing that is coded, has changed. Sets, headers, ids, proofs, pair keys and data folders are as they were.

## The budget of bytes

| datagram | bytes | fits |
| --- | --- | --- |
| a whole shred of a set of 256 | 36 + 13 + 1,402 = 1,451 | an MTU of 1,500 over IPv6, which leaves 1,452 |
| a bare shred | 36 + 13 + 1,059 = 1,108 | 1,280 over IPv6, which leaves 1,232 |
| the back of a whole shred | 36 + 11 + 1,184 = 1,231 | the same |
| five fronts | 36 + 5 × 231 = 1,191 | the same |
| eight bare shreds | 36 + 8 × 1,072 = 8,612 | 9,000 |

One byte is left. A lone bare shred grows from 1,077 bytes by 2.9%, and one of eight costs what it did. **An MTU of 1,460 no longer holds a whole shred of a full set,** so such paths
pay for halves: a whole shred takes about 1,710 bytes and 1.4 datagrams. Those are one in 22 of a leaf's shreds, and all of a relay's own.

## How it is built

The layers still send *bodies*, and are charged as if each had a datagram to itself. At the end of a turn the `Packer` lays out all that each peer is owed, and numbers it. A `Train` is one GSO batch,
which refers to the shreds and is sealed only as it is written. The simulator takes the same trains as parsed datagrams, so it packs, numbers, checks tags and loses frames together, and serialises only halves.

**The kernel's batch decides the layout at 1,500.** A batch has datagrams of one length and a shorter last one, and costs about ten datagrams. A message that rode on one bare shred of a run would cut the run into two batches.
So it rides only on a datagram that is alone or last, and otherwise follows the run as its short tail. The first bare shred follows the whole ones in the same way.

**All threads share the numbers.** The first design gave each shard its own counters and windows, and had it report sums. But the core too sends and receives shreds of every class, for leading, pushes and repair,
and GRO can steer a datagram wrongly. One table under 16 locks needs no hand-over, no reports and no view. Datagrams come in trains from one peer, so a lock seldom changes cores.

## What was wrong in the first specification

Nobody had built or reviewed it. These were found in building it.

| it said | the fault | now |
| --- | --- | --- |
| Each peer's process is confirmed by a challenge before anything is measured. | 2,000 nodes would start with four million more probes. | The first process that is heard is adopted. Its datagrams count only if they name this process, so they were made in its lifetime. Only a change takes a challenge. |
| A repeat's messages are always dropped. | A VM that is restored from a snapshot keeps its id and goes back in its numbers. It would be deaf until it had caught up, which could take days. | A peer that answers a new challenge while only repeats come of it has its windows cleared. A replay cannot cause that, since a true answer is no repeat. |
| Numbers begin at 0. | A node that forgets a peer, as after a change of its transport key, would use them again. | They begin 2²¹ above every forgotten one, and such a jump shows no loss. |
| A former process's datagram is a repeat unless it answers a challenge. | The probe goes by the other process's clock, and draws a `Clock`, which would be dropped. A host that came back after a failover would never be heard. | `Clock` passes too, but both only while a probe is open. |
| `Alive` grows by 17 bytes. | It goes to any address because it is no longer than its probe (T4). | The probe has as much padding. |
| Guests are numbered like members. | They cannot probe, and an upstream forgets a guest while the guest remembers it. | Their datagrams have no number. Nor need a tool's or a test's. |
| A frame is `type ‖ length ‖ body`. | A message is its type and body, and would be copied to join them. | The length comes first. |
| A whole shred is halved into its payload and its path, each with a tag that is checked later. | A `Path` cannot be checked alone, so a stranger's altered copy could take the true one's place. Payloads would also wait in two roles. | Halves are plain bytes under the head's tag. The back fills its datagram, which saves 200 bytes and 0.3 datagrams. |
| A datagram has at most half of a set's spare shreds. | A relay does not know how many its leaf is sent in all, and what is sent twice on purpose could share a datagram. | At most `k / 16`, and no two copies. |

The old tests found one more. The budget by which heads spare a leaf's link charged a bare shred without its envelope. With 31 bytes more, a link of 125 Mbit/s was sent 127.

**The head's tag is checked for every datagram.** Format 6 kept a bare shred without checking anything, so any stranger could spoil a set's first rebuild. That now takes a recording of a live datagram.

**Numbers do not replace the flood filter's memory.** Windows know no repeat of a guest's datagram, nor of a process that this one never heard, and a repeat's shreds must still be looked at.

## Options that lost

| question | option | why not |
| --- | --- | --- |
| What do the two tags cover? | One for the head, and one for all the payloads. | A bare shred is vetted long after its datagram has gone. By then its neighbours are in other sets, or were dropped unhashed as spare, so nobody could check that tag. A tag for each shred costs 56 bytes of a jumbo datagram. |
| | The head's tag covers whole shreds' digests. | A spare whole shred is dropped without hashing, and it would have to be hashed for its number to count. |
| Is a repeat dropped whole? | Yes. | The head's tag leaves payloads out. A stranger who outruns a datagram with an altered copy would then cost the true shreds, which I7 forbids. |
| How long is a number? | 32 bits that wrap. | Five nodes at 512 MB/s pass 2³¹ in about five hours. A recording from that long ago would then move the window ahead, and make every true datagram a repeat. |
| | 32 bits, with the high bits only under the tag. | A receiver that has restarted does not know them, and would be deaf until the sender noticed. |
| How is a restart told from a replay? | A new `from` replaces the old one. | A replay of a dead process would replace the live one. |
| | The later wall clock wins. | Clocks need not agree if slots follow consensus, and they step. |
| | Nothing is taken before a handshake. | A leader that has restarted would lose its first block, and a node that cannot send would get nothing. |
| Which class has a datagram? | That of its set, modulo the receiver's shards. | Several shards of the sender would share one counter, and their datagrams would leave out of order. Modulo the greater width, each counter has one usual user at each end. That is why widths are powers of two. |
| Which class has a set? | `place + number / sets_per_tree`. | Lanes and groups then collide: four lanes of four groups fill 7 classes, against 13, and one lane's next block shares three classes of four with this one, against none. |
| How does a long vote bear loss? | Plain fragments. | All 16 arrive 7% of the time at 15% loss. With eight recovery payloads, 99.4% of votes do. The coder is there already. |
| How does a narrow path carry a whole shred? | By that same splitting. | It would take three datagrams and a rebuild at each hop. |
| | The front once. | A relay would miss 28% of what it must relay at 15% loss. With two copies it misses 17%. |
| Which size does a path begin with? | The least, until each path is proved. | 2,000 nodes would need four million tests to send what they sent before. A narrow link is nearly always at one end, which knows it. |

## Results

**Promise 3 holds at each size.** Each row is one run of `kestrel sim --scenario scenarios/promise.toml --nodes 100 --slots 10 --set network.mtu=MTU`: blocks of 8 MB, 15% loss, and a tenth of the nodes down.
The 2,000 of the file were not run. The run at 9,000 lasts 4 s, so much of it passes before its paths are proved.

| MTU | on time, for the worst block | p50 and p99 in ms | pairs that needed repair | bytes to a live node for a block's byte |
| --- | --- | --- | --- | --- |
| 1,280 | 100% | 104, 237 | 0 | 1.60 |
| 1,500 | 100% | 103, 224 | 0 | 1.55 |
| 9,000 | 100% | 95, 279 | 0 | 1.67, with the trials |

**A block of 250 kB takes 140 datagrams at an MTU of 9,000, in place of 437. The aim of 60 is missed.** That is all that a live node sends, in 16 lanes of 50 ms among 100 simulated nodes, at 15% loss with a tenth down.
It is the difference between a run of 80 slots and one of 60, since proving the paths takes the first 3 s. The aim counted only first waves to live nodes.

| where they go | datagrams for a block |
| --- | --- |
| To dead nodes, whose paths are never proved, so that nothing is packed. They get 15% of the bytes | about 58, estimated from those bytes |
| To live nodes: 380 packets in 20 runs, which would fill about 57 datagrams. The rest is whole shreds, of which only six fit, paths that are not proved yet, and control traffic. Those were not told apart | about 82 |

Letting a path begin at the size that most others have proved would save most of the first row. It was not tried.

**The envelope costs processor time at 1,500, where the aim was none.** `kestrel bench --only median --slots 15 --cores 1` ran alternately, as release builds on reserved cores of a busy AMD EPYC.

| CPU ms for a block of 8 MB, in the order of the runs | all threads | the packet thread |
| --- | --- | --- |
| `cc66ecaa` | 62.7, 57.3, 58.0 | 51.5, 47.1, 48.1 |
| `5e696fa9`, with numbered datagrams from the benchmark | 66.0, 61.3, 64.7 | 55.3, 51.2, 54.2 |

That is 5 to 12% more. It does not isolate the envelope: the shard's seam had [cost 4 to 8%](shards.md) before it, and the beat came between. In a profile, the envelope's own functions had 5% of the packet thread,
without what is inlined into the loop that receives. Numbers had 1.7%, packing 1.5%, asking whether the sender is still heard 1.1%, and the head's tag 1.0%. Runs are 2.5 datagrams long among 2,000 peers, so I take most of it for cache misses.
A peer's hot fields now share 128 bytes, and the two lookups are dense. **That change has not been timed.** The rest is one SipHash at each end, which the format requires.

The simulator pays for the same things. One run of the scenario above took 43 s of processor time in place of 29, on a crowded machine and with the beat besides. The envelope had about a fifth of a profile.
At 1,280 it took 79 s, probably since each receiver hashes the shreds that it has joined.

**Trials of jumbo sizes broke promise 3, and packing did not.** At an MTU of 9,000, 16 lanes of 250 kB among 150 nodes had 81% of the worst block on time, and half the pushes. I suspected W11, the allowance and the gauge.
A trial that fell due asked to be woken at time 0. The broadcast took that for a starved processor, and let go of the sets that it keeps for partners. With the wake at the present time, all blocks were on time.

**Data folders go on.** `KESTREL_BEFORE=OLD_PROGRAM just trials trials/trial_upgrade.py` has `cc66ecaa` write five blocks and a proof on four nodes, one of which falls behind. All are stopped or killed, and started under format 7.
Each has the same ids, bytes and proof, the laggard fetches the old blocks and the proof over the new wire, and the chain grows. Both ways passed.

## What is left

- Numbers show no loss at the end of a burst until the next datagram of that class comes.
- If a snapshot is restored within seconds, and a peer has been sent no message since it was taken, that peer's probe is answered by a new number. Its windows then stay, and messages that ride on shreds are lost until class 0 has caught up.
- A message that waits in its sender while 256 later datagrams of its class pass it is taken for a repeat.
- The link is charged as if each packet had its own datagram, so a jumbo path's declared rate is used up to 5% short.
