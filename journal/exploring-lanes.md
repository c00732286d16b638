# Lanes in the explorer, the fuzzer and the planner

**The problem.** Lanes had tests that their authors had thought of. The explorer, which found most of the wrong answers of one lane, drew none. No fuzz
target sent a wish or a grant, and `kestrel plan` refused a file with lanes.

## The explorer

| option | cost |
| --- | --- |
| One model that knows lanes | Nearly every check compares a block with "the root", and each would have to pick a lane. |
| **The model of one lane, once for each lane** | What holds for a whole node, such as its floor and its epochs, is noted in every copy. |

The second is also the promise: each lane behaves like a cluster of one. The model works in places. Its own code turns each answer's slot and lane back into a place,
so a wrong slot or lane gives a name that fits no id. Mistaken calls are hidden from the model, which therefore objects to any effect of theirs.

Lanes are drawn only for seeds with bit 33. After the model was split, the full stories of seeds 0 to 47 had the same hashes as before. A seed with lanes takes
about 3 s of processor time on a busy machine, and its profile is flat.

It has found no wrong answer of the node yet. Most of the first 200 seeds failed through mistakes in the port, such as an epoch's slot that was taken for a place.
Three more kinds of failure came from demands that go beyond the documents. One lane had not reached them, and the model now excuses each narrowly:

| seed | what failed | what the documents say | the excuse |
| --- | --- | --- | --- |
| 8589934648 | A wait for a block never returned. | It waits until the root reaches the slot. | The lane has stopped, its chain ends before the slot, and the keeper need not hold the block. |
| 8589935006 | A subscriber never heard that a slot was missing. | Only the latest 2,048 events are replayed exactly. | The slot was opened behind the root, and 2,048 events had followed when the subscriber resumed. |
| 8589935648 | A subscriber's roots had a gap. | Nothing before the node's start is replayed. | A lost segment had moved the start past the subscriber's root. |

The second seed shows a weakness. A replay goes lane by lane, and repeats every proof of each. The explorer's subscriber drops its subscription after about 67 events, so its
third lane did not move for 14 s. Taking the lanes in turns should mend that, and is not built.

The explorer does not check that the held tips of a cut are saved at once, since its stray cuts overlap. The store's tests do.

## The fuzzer

`stripes` is a target of its own, because a new kind of step would have changed the meaning of every input of `protocol`. It has one lane. Its corpus comes from 8,831 inputs
of a simple search that was guided by the node's counters, and none of them failed. libFuzzer has not run it.

## The planner

A carrier is a relay whose chance is fixed by the epoch, so the model of delivery stayed. The forecast takes the heads, the seats and the rate from the leader's code.
It takes a stripe's leaves to be spread evenly over its carriers, whereas real leaves choose near ones. So a carrier's figure is a mean, and no test compares it with the simulator.

I expected duty to become even only when links are full. It does so much sooner, since a link counts for at most three times the stream, or 1 Gbit/s if that is more.
With 2,000 validators on 10 Gbit/s and 16 lanes of 50 ms, 666 keys with 1% of the stake get this much of the duty:

| limit on a block | 1 kB | 57 kB, or 18 MB/s | 250 kB, or 80 MB/s |
| --- | --- | --- | --- |
| their duty | 2.4% | 17% | 25.5% |

Those links have room to keep duty with the stake at 80 MB/s, but a large validator's processor would then carry four times as much.

## The searches at `3eb423ad`

They ran on spare processor time, and fell well short of the 10,000 and 20,000 seeds that were wanted.

| search | ran | failed |
| --- | --- | --- |
| `explore`, one lane, from 9100000 | 4,900 | 1 |
| `explore`, lanes and workers, from 13000000000 | 1,175, and parts of five batches that starved until the watchdog ended them | 3 |
| `sim --explore`, from 8150000 | 1,200, and part of one batch | 12 |

- Three scenarios (8150353, 8150356, 8150836) showed a wrong answer. A node that was long behind in one lane was current, because the youngest tip dated the cut, and
  a newly named root has 1 s to arrive (the fix's commit says 3, wrongly). A lane that lacks its named tip has not stopped, so its own date now counts.
- Nine had listed leaders and terms of four slots, and the scenario's list was wrong for that. Eight pass now. In 8150370 leaders measure too low a capacity, which is bug 583.
- Seeds 13000000142 and 13000000147 are bug 660: a node with lanes stays behind on a full disk. The cause was not found.
- In 13000001358 a client named a start that never came, during a disk fault, and then a root off that start's chain. The node began at that root, which the API allows
  and the model did not. That is by reading the story; the model is unchanged.
- In 9104329 a read answered that the archive was down, which it was, for a block that the model took to be local. It was not traced.
