# Keepers that forget

Figures are marked as measured [M], simulated or model-checked [S], or reasoned [R]. [The protocol](../docs/protocol.md#bookings) has the rules, as B4 and B10 to B13.

## The problem

One keeper of three that forgets is enough for a double signature. Its file could be lost, damaged, restored, left behind by a failover, or written under a mount point (bugs 3003, 3480 and 3483).
On the clock, its time could go back (bug 3002). [The page on bookings](bookings.md#what-no-design-can-do) had argued that a wiped keeper has the same input as a new one. That holds only if it asks nobody.

## Under consensus

**Whom to ask.** Two thirds of the keepers hold a booked slot, so any sound keepers that weigh over a third include one of them. Among four validators, that is both of the other keepers.

| question | options | choice |
| --- | --- | --- |
| How does a new ledger begin? | If every keeper without a file must recover, none ever does. An order from the operator would be a new step for everyone. | The members remember the ids of each other's files. A keeper that two thirds have never known is new. |
| What does it learn? | One mark for all leaders is the least, but one hostile leader could raise it for all. A mark for each leader refuses the slot that is being asked for, which halts a DAG of three. | The latest 32 entries and a bar, for each leader. |
| What of a liar who tells a bar of 2⁶⁰? | Taking the highest answer would let it spoil each keeper that ever recovers. | It waits 1 s for two thirds, and takes the lowest answers that weigh over a third. |
| What of a request on its way? | Each answer could say which keepers have been reborn, as crash vectors do. That needs no clock, but a new `Booked`, and state for every pair. | A leader's answers lapse after 3 s, and the keeper waits that long. This rests on the rates of two monotonic clocks, and only when a keeper has forgotten. |
| What if too few keepers can tell? | Waiting is safest, but stops two validators at each failover, and four while one is down. | The leader's own record stands in, if that is not in doubt. |
| How does it know a peer of 0.3.0, which never answers? | A timeout would take a lossy peer for one. | Feature 0. |

## The model

Fifteen new cases of `just model-bookings` cover recovery and releases [S]. Six are safe, with up to 30 million states. In those, keepers lose their files at any time, and every message can come late or again.
Eight remove one part of a rule, and each signs a slot twice. One shows that a keeper can recover at all.

- **Without the lapse, recovery is unsafe.** A keeper says yes, and is wiped. The others tell it that the slot is free. The request then reaches one of them, and completes a quorum with the old yes.
- **The first model was wrong, and Spin said so.** It took an entry from one keeper and a bar from another, and then said yes to the entry's reference. But that was the reference which had lost the slot. Entries below the bar must go.

The model takes it that a keeper knows when it has forgotten. It leaves out the ids of files, the leader's record, changes of epoch during a recovery, and the peers' time. Those have only tests.

## On the clock

A file of bookings, as under consensus, would be exact. It would also give every node three syncs for each booking, and transports a disk. A mark on disk would idle a keeper after a spell of fast clocks, as in bug 2201.
Neither was built. Two cheaper rules cover each other instead [R]:

- **No keeper books a slot that has been over for 2.9 s.** A keeper whose clock is far behind books a slot again only when that is long over for the others.
- **A keeper that starts takes the time from its peers,** if theirs is later. That covers the smaller steps. A false time costs it at most 6 s and a slot.

## What no design can do

1. **All whom the keeper can reach have forgotten it too.** Among four, a leader and a keeper lose their `terms_dir`, the second keeper is cut off, and the third has never been up. Each has the input of a new ledger with one node down, which must begin.
   Members of 0.3.0 count as never having known it.
2. **A keeper's whole disk goes back to a snapshot.** It has the input of a keeper that was off, which must book while one of four is down. Only a snapshot from before its present file is noticed.
3. **The only witnesses are away, and the leader's record is old without knowing it.** A keeper is wiped, the other that booked is cut off, and the leader has gone back to a snapshot, or is a host that has not heard of its replacement.
   The three have the input of a run in which the slot was never booked, and one keeper is down. A design must either stop in both, or sign in both. This one signs, since the second is an ordinary failover.
4. **On the clock, two thirds of the keepers go back together, and one of them has restarted.** With the leader, they have the input of nodes that booted on a fast clock and were set right. A file would tell them apart.

One gap could be closed, and is not. A leader does not wait for its own record, so that may lack its last milliseconds, or more if its disk fails.

## What an independent test then found

The model takes it that a keeper knows when it has forgotten, and five double signatures lay exactly there (bugs 3660 to 3663, and 3669). Three more bugs stopped signing (3664 to 3666). Each has its page.

- **Two thirds of the others cannot be demanded of a new keeper** [R]. A leader that can sign has that much in reach only if its stake is at least the keeper's. A new ledger of 18%, 55% and 27% would not begin while the last is down.
  So the keeper's own stake still counts towards the two thirds, but most of the others that have answered must agree, and witnesses can contradict it for as long as it has that file.
- **One member's word cannot be enough for doubt** [R]. A small liar would put every keeper of a new ledger in doubt, with nobody left to tell them.
- **Being unready while in doubt would only slow an upgrade** that is tried again, and not help where all nodes go at once. So the heading survives release 0.3.0 instead.

## The leader is no witness

A second independent test signed three more slots twice (bugs 3740 to 3742). In each, a keeper went by too few answers, or by that of a leader which had forgotten too.
So the roll now has the quorum of a booking: two thirds of the asking leader's keepers must have answered, and must not object. `roll.pml` is safe with that, and fails without each part of it [S].

| question | options | choice |
| --- | --- | --- |
| Whom does the quorum leave out? | Always leaving out the largest member is simpler. But among 50%, 15%, 5% and 30%, with the last down, the second would never book for the third, which could sign [R]. | The leader that asks. |
| What of a keeper that objects, but is too small for a witness? | Believing it would let any liar put a new ledger in doubt. | It is not counted. That gives it no power, since it could as well refuse to book. |
| Against what are witnesses weighed? | With the leader's stake included, one keeper of 15% is ignored beside a leader of 55%, although it may be the only one that knows. | The others' stake without the largest that books. Among 50%, 49% and 1%, the last can then halt signing until the operator names a slot. It cannot be told from one that rightly says that both have lost their disks. |

Bug 3743 was the opposite fault. Two keepers that lost their files in turn could not tell each other of a coming epoch, although each had been sound while the other asked.
A keeper needs to learn only what it has had a part in. So a leader that has taken over one keeper's sound answer is sound for that keeper, and the reverse. `record.pml` is safe with that, and fails if the word counts for another keeper or outlasts the file [S].

After both changes, one run each on real processes [M]:

| validators | new ledger | all restarted | one keeper wiped | one keeper copied |
| --- | --- | --- | --- | --- |
| 2 | 0.03 s | 0.01 s | 3.1 s | 3.1 s |
| 3 | 0.03 s | 0.04 s | 3.2 s | 3.1 s |
| 4 | 0.07 s | 0.05 s | 0.06 s | 0.03 s |
| 4, of which one is down | 0.53 s | 0.52 s | 4.1 s | 4.1 s |

An upgrade from 0.3.0 among two, four and seven took at most 0.11 s a step.

## What it costs

Real processes on one busy machine, one run each [M]. The time is from the last start until every validator that is up has signed a block.

| validators | new ledger | all restarted | one keeper wiped | one keeper copied |
| --- | --- | --- | --- | --- |
| 2 | 0.06 s | 0.03 s | 3.1 s | 3.2 s |
| 3 | 0.10 s | 0.10 s | 3.2 s | 3.1 s |
| 4 | 0.22 s | 0.15 s | 0.16 s | 0.05 s |
| 4, of which one is down | 0.53 s | 0.09 s | 4.2 s | 4.1 s |

An upgrade from 0.3.0, node by node, took under 0.2 s a step among two and among four. A new ledger of both releases began as fast. A node that goes back to 0.3.0 and forth again keeps its file's heading (bug 3665).

| `OpenSlot` and `Publish` over gRPC, at p50 in three alternating runs of 100 | 0.3.0 | now |
| --- | --- | --- |
| a block that waits for its booking, among four | 8.4, 7.7, 9.0 ms | 8.6, 8.9, 8.7 ms |
| a block that waits for a signer | 8.3, 7.7, 8.0 ms | 9.7, 8.1, 8.1 ms |

That disk syncs fast. A keeper now syncs three times for a booking, so one whose syncs take over half a second may answer too late under steady load [R].
Each start under consensus costs a datagram to each member and its answer. A keeper among hundreds recovers one leader at a time, and first those that ask, which takes minutes [R].
If most members' files are in doubt at once, as when a whole cluster is restored, nobody can tell them, and the operator must name a slot.
