# The simulator, and the search for bugs with it

**The problem.** `promise.toml` is 335 million packets through 2,000 copies of the real protocol. It must take minutes
at most, and give one answer on any number of threads.

All times here were taken on a 32-core machine that others were building on, at the load given. They are upper bounds.

## Steps of a millisecond

The usual way to run in parallel is a window as long as the shortest link. That is 0.5 ms within a city, and nothing at
all with `latency = "0ms"`. But a busy real node looks at its socket once a millisecond. So every simulated node does
that too, on one common grid. What is sent in one step cannot be read before the next, whatever the latency, and a node
takes a few dozen packets at a time while its state is in cache. Sends, arrivals and events keep finer times. The price: an
idle real node wakes for a packet at once, so the simulator is about 0.5 ms a hop too slow for small blocks, and all its
nodes turn in phase.

A node gets its packets by time, then by sender. That does not depend on how nodes are dealt to threads, so the number of
shards can follow the number of threads. A step ends when all its shards of nodes are done, whichever threads ran them,
so a thread that has been descheduled holds up only the shard that it is working on.

Packets travel parsed, and share their bytes. Signature checks, rebuilds, codings, tree layouts and read-back hashes are
done once and remembered. Each node is still charged for them, and must show enough distinct shreds of the right set
before it is given a rebuilt one.

| what was tried | result |
| --- | --- |
| the first version, `promise.toml`, load 27 | 28 s, 547 s of CPU, 4.3 GB |
| its profile | cache misses: the pair key 15%, finding the set 13%, first touch of a shred 7% |
| one stand-in key for all pairs, touching a turn's shreds in one pass, and a simpler `Link::send` (3 slots, 16 threads, load 150, alternating) | 125 and 123 s of user CPU before, 100 and 101 after; kept |
| huge pages for the heap | 69 s of CPU without, 73 with; dropped |
| spinning for a moment before sleeping, against yielding (`first-light.toml`, 8 threads, load 130) | 21.7 s against 20.0; dropped |
| that scenario on one thread | 23.6 s, for a third less CPU; so the default is a thread for each 32 nodes |
| `ten-thousand.toml`, 4 of its 10 slots, load 100 | 151 s, 528 s of CPU, 3.4 GB; the whole was at 4.4 GB when it was stopped after 880 s of CPU |

The shared key means that a MAC no longer names its receiver in the simulator. No simulated node makes use of that, and
the protocol's own tests and real clusters use real keys.

## What a node is charged

These were the first figures, which [measured ones](simulated-costs.md) have replaced. Coding, hashing, signatures and packets are the floor that was measured for the design,
divided among a block's 16,384 shreds: 1.5 µs to receive one, 1.7 to send it, 0.55 for its part of a rebuild, and 40 µs a
signature. A sync is 2 ms, near the store's median, with no tail. Every node has a core and a disk to itself, and four
threads to help it send. So the simulator predicts separate machines, not processes that share one.

The rates were not fitted to any run. Against real processes, the p99 after the last byte, in ms:

| scenario | real | simulated |
| --- | --- | --- |
| `full-size`, 20 slots, one quiet machine, data in memory, turns of 1 and of 3 ms (`packet-io.md`) | 175, 162 | 157 |
| the same, all 50 nodes on one disk | 402 | 157 |
| `fifty-machines`, `thousand-on-fifty` and `ordeal` ([the benchmarks](earlier-figures.md)) | 146, 165, 138 | 161, 137, 137 |

So it is within 20% wherever nodes do not fight for a disk. **On `full-size` as it is run, on one disk, it is not**: the
real run waits for a saturated disk, which the simulator does not model. With all 50 slots in memory, four later runs gave
153 to 159. These are single runs, and the real ones are of other commits.

## What `--explore` found

A failing scenario is cut down, fault by fault, before it is printed. In the first 3,000 scenarios, 56 failed.

| where | what | first seed |
| --- | --- | --- |
| protocol | A view was announced once. Nodes that were away just then, or all nodes if the leader was, relayed nothing of the slot. They now ask the sender for the view, and hold the shreds meanwhile. After this, 15 of the 3,000 failed. | 106 |
| protocol | They held 4,096 shreds, second copies included, which a 4 MB burst overflows. | 9216 |
| protocol | Headers that came after their request had timed out were dropped, so far peers could never help. | 1696 |
| protocol | Each set of a version that one peer held was searched for afresh. Keeping to the holder took the median fetch from 6.3 to 4.7 s (27 nodes, 30% loss, 150 ms) and from 3.3 to 2.6 s (400 nodes, 1 MB); at 40 nodes and 8 MB it stayed at 2.4 to 2.5. | 5525 |
| plan | A leader with a fast clock was asked to publish before its slot, inside a fault that ended as the slot began. | 289 |
| plan | With a short `finalize_after`, the root passed a skipped block that was still in flight, and still measured. | 1583 |
| plan | Consensus built on a restarted leader that could hear nobody, and so rightly did not lead. | 2925 |
| plan | The victim of an equivocation could be a node that corrupts what it sends, and so passes on no valid proof. | 7017 |
| plan | A split block of 21 shreds could lose a whole version to dead heads or to one run of losses. It now has a full set. | 12424 |
| mischief | A `tail` equivocator's resends carried only the first version. | 5076 |
| checker | A node that was away had to learn of an equivocation that no surviving node had seen. | 783 |
| simulator | Its client was never told of a proof that was stored just before a crash. A real subscription replays those. | 1793 |
| simulator | A run ended once every node held the chain, while proofs were still on their way to nodes that had been away. | 1660 |

The seeds are of the generator as it was then; it has since gained longer runs and larger blocks. It was narrowed once: a
`slow` fault now always ends. Seed 1696 kept ten nodes at 65% loss and 0.8 s of extra delay for ever, and nothing is
promised of that. `explore/draw.rs` lists all that it leaves out.

Successive runs, each followed by fixes, had 56 failures in 3,000, 6 in 4,000, 1 in 10,000, and then, with the wider
generator, 3 in 10,000. Two more were cut short by a busy machine, and found three. Two full runs then found one each: a
proof that a crowd of silent small validators kept from an honest node (3026), and a restarted leader that used a view's
number twice (957). **At `e5bf736`, none of the 10,000 fails.** Those are the seeds that the fixes were made against, and
each change of the random streams has so far turned up about one more. A scenario takes 0.36 s of CPU on average.

## Fresh seeds

15,000 seeds between 100,000 and 117,000 were then run, on several commits, while repair was being changed. Five failed.

| seed | what happened | verdict |
| --- | --- | --- |
| 114866 | The only holder of a rooted version died before anyone had fetched it. | Repair was [made quicker](repair.md#tests-that-passed-by-luck), and it passes; but it is a race. |
| 105480 | The late versions went to the 12 heads of the first sending, which had all crashed since. The one honest node got none. | The scenario asked the impossible. |
| 115134 | The late versions went to 15 heads, all of which corrupt what they send. The one honest node that was running was marked as far from the leader, and so was never a head. | The same. |
| 100947 | 15 of 17 nodes withheld. The one honest node completed the block only by repair, and got a proof as the withholding ended. | Probably the same. It had begun to pass before its packets were traced. |
| 112353 | Of three nodes, one lost its disk and two had a block damaged. The first then refused to lead for 10 s. | A bug in the protocol. |

**The three equivocations.** The checker could have excused a node that was sent nothing, but it does not know who was sent
what, and an excuse that is a little too wide would hide real bugs. So it is unchanged, and the equivocator was mended:
if the heads that are able to report it did not get two versions between them, it sends one honest node the end of the
version that they lack. Every honest node still owes a proof in 3 s. In any other case it sends what it did before. At
first a head under any pause or one-way partition counted as unable to report. That made the test too easy, since such a
head still gets its shreds: now it counts as unable only if the fault still holds a second later.

**112353.** The first guess, that both copies of one block were damaged, was wrong: they were of slots 0 and 1. Slot 0 was
fetched from its sound copy. Slot 1 had reached only one other node before the crash, so the faults did destroy both its
copies; but it was never rooted or built on by the chain, and nothing rooted was lost. The bug was that its holder went on naming it as
its tip, so the restarted node waited for a block that nobody could serve. The plan had relied on that node to lead, and
the 11 "lacking" blocks were never made. A node's tip, as told to peers, now stops short of a block that it knows is damaged.

At `43edd9f` all five pass, and so do seeds 0 to 9,999. The rest of the 15,000 were not run again.

## Failures that were the lab's own

Of 10,000 fresh seeds, eleven failed in ways that looked like faults of the stand-in consensus or the checker. The record of
each was read before either was changed. Later seeds added the last two rows.

| what the record showed | whose fault | what changed |
| --- | --- | --- |
| After most nodes had restarted, a leader became ready 4.1 to over 7 s later, and the script had allowed 4. It had waited out a tip that few held, searched for each block at a single survivor, or had no survivor to ask (77012095, 77046134, 77044115, 77016121). | the stand-in's: nothing promises that speed | It allows 3 s more and 1 s a block after a mass restart, and needs a survivor. A leader that is ready and sends nothing still fails. |
| A node that had started on a clock 3 s ahead refused the slots that had begun by that clock, as L1 demands (77014186, 77037099, 77038070, 77038183). | the checker's | Exactly those slots are excused. |
| A restarted node was opened an old slot again, whose block had lost to the root, and called it missing (77032009, 32000101, 82001914). | the checker's: the node no longer has the block | That is allowed after a restart, for a block that has lost. |
| A joiner would not lead, because no survey had found it ready (77041186, 77009018). | neither's | Under consensus there is no survey any more, and the checker now excuses no leader for being behind. |
| An equivocator that was its own head sent bare shreds, which its adversary did not count, so the cheat never ended (82000888, 82003615). | the adversary's | It counts them. |
| Only the equivocator and its victim held the finalized version, and both were cut off for good before a root named it (81000235, with steering attacks). | the stand-in's | It roots an equivocated slot only if the leader can serve it later. |

## Ten failures in 20,000 fresh seeds, at `4c6f43a`

They had five causes. The simulator's tests now replay all ten seeds.

| what the record showed | whose fault | what changed |
| --- | --- | --- |
| A node that had run since before genesis lost its right to lead when its clock stepped, and could not regain it while its peers were down (93000815, 93008458, 93016427, 93016654, 93019289). | the node's: D5 has no such rule | The rule is deleted. |
| A fast clock was put right as a pause began. The node dated the step by its waking, and gave the slots of the pause no verdict (93015607). | the node's | It dates the step by when it last ran. |
| A late block was on time by a clock that was 1 s slow, as well as by the true one. The node kept to the slow clock after its correction, and reported late (93011413). | the node's, and T1's | A new clock is adopted at once if the latest block was on time by it. |
| A node on an empty disk completed a former leader's block, and the same sync stored the epoch that ruled it out. It reported them in that order, and voided the block once it knew the leader (93009362, 93017026). | the checker's: it compared times, which were equal | It goes by the order of the record. |
| A node with 62% of the stake lost its disk. Withholders with 23% had blocks that they never served, so it stayed `Behind` (93016360). | the checker's: D4 caps a node's own stake, so they were over a third of the answering stake | Such a node need not end ready. |

## The search at `9a09653`

`kestrel sim --explore 10000` had no failure at that commit. Of 15,000 fresh seeds before that, five failed, and now pass: one showed repair to be slower
than it need be, and one that a damaged tip could keep a restarted node from leading. In the other three no honest node
seems to have been sent a second version, so the equivocator now sees to it that one is. The checker was not changed.
