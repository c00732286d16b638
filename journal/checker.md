# What the checker believes

**The problem.** A checker that only looks for bad events passes an empty record. The likeliest way for a run to go wrong
unseen is a runner that stops listening, skips a fault or loses a host's file.

**The choice.** The script goes into the record, so the checker knows what should be there, and absence counts against the
run: a rooted block that was not read back from a node counts as missing there, a block whose last shred was not
recorded as sent counts as late on every node, and a planned fault that was never applied invalidates the run, since its
nodes would be excused from the promises without having suffered it. The other way, with runners counting their own
failures, would have put one definition in two places and made neither checkable afterwards.

**Where a definition could be read two ways,** the stricter reading won:

- The bound of at most 10% of nodes affected by faults applies at each instant, not to all the nodes affected at any
  time in a block's window. More blocks are then held to the timeliness promise.
- Corrupted packets do not count toward the 15% of loss.
- A leader that is behind after a fault is measured anyway if it sends its block, or if consensus relied on it. Otherwise a
  node that never says `Ready` would never be measured.
- A node that was away for an equivocation must have the proof by the end of the run, if any honest node still has it.
  If no fault prevented the two versions from reaching a common node, the proof is required even if no node has it.
  Otherwise a run in which no node reported anything would pass.
- A fork may be pruned once the node has said that its root is durable, not once it has been told the root. Only a node
  that has been crashed or paused is judged by what it was told.
- A second `Complete` for a block, after a restart and before it is read back, counts as a lost block: the node lost it,
  and repair fetched it again before the read-back could notice.

Two readings had to be lenient. A node that is cut off or partitioned to the very end is not "up", as it cannot catch up.
And the record of a host that the scenario kills from outside may break off.

**Reports that flattered.** Three figures read better or worse than the run was. `scenarios/siege.toml` printed "timeliness
held" with 2 of its 44 blocks within bounds, so the summary now gives that count, and says "not tested" when it is 0. Such a
run still exits 0, because going beyond the bounds is what some scenarios are for. Wire bytes were divided by blocks that a
cut-off leader had sent to nobody, which showed 2.52 where the cost was 2.75; those blocks are now left out, and a
truncated block counts by half. And leaders that were too slow to finish were reported as broken durability. That run still
fails, but durability is called unproven if every node holds the chain up to the first unsent block and has lost nothing
that it completed.

**Cost.** The record is checked in memory. For a made-up run of 10,000 nodes and 10 slots, 493,000 entries, that took
0.2 s. Its web page is 2.5 MB and drew in 1.0 s in headless Chromium, against 0.7 s for 12 nodes, because the heat map
shows the worst of each group of nodes and opens a group on a click.

## The rules

[The manual](../docs/scenarios.md#what-is-measured) gives these in short.

- A fault *touches* the nodes that it picks. A crash does so until the node answers again, but for at most 1 s after its end.
  A `slow` fault that only adds delay touches no node whose paths stay within 200 ms, and never excuses a refused block.
- A *pair* is an honest leader's block and one other node. The leader must be caught up and untouched until 1 s after the last shred, and the node untouched until 3 s after.
- A pair is *on time* if the node completes the block within 1 s of the last shred, without repair.
- A block is *within bounds* if, until then, the loss, with corrupted packets, stays within 15% and at most a tenth of the nodes are touched. Nodes that withhold, garble, are mute, stall or complain count by their stake if that is more.
- A block's *last signature* is dated by when its leader completed it or had sent it, whichever came first. A block that was begun and given up is late, though with a `scripted` client it counts as refused.
- A node is given each epoch 3 s before its first slot. It is not measured before it joins or after it leaves, but a joiner must end with the whole chain. A follower must have each block within 3 s.
- In the record, times are microseconds since genesis. With lanes, a `slot` there is `slot × lanes + lane`.

| promise | is broken by | counted in |
| --- | --- | --- |
| `integrity` | completing or storing what the leader did not sign, or being unable to return exactly its bytes | `wrong_blocks` |
| `immutability` | returning other bytes for a block that was right before | `wrong_blocks` |
| `equivocation` | an honest node without a proof 3 s after the last version left, or by the end if a fault got in the way. None is owed only if a fault may have kept the versions from meeting, and no two were completed | `equivocations.unreported_pairs` |
| | a report whose proof is bad, or whose leader was honest | `equivocations.false_reports` |
| `timeliness` | a block within bounds with under 99% of its pairs on time | `per_block` |
| | a pair that was on time and also reported missing | `findings` |
| | an honest node that has neither completed a slot nor called it missing or invalid, 3 s after its last shred; a crash, a pause or a wrong clock gives it longer | `silent` |
| | a node that calls slots missing before they begin, beyond what its wrong clock explains | `findings` |
| `durability` | a completed block of the rooted chain that is absent after a restart on a kept disk | `lost_rooted_blocks` |
| | pruning a block of the rooted chain, or a fork that the node's durable root had not yet passed over | `unsafe_prunes` |
| | a working honest node that lacks a rooted block at the end | `not_caught_up` |

If leaders were too slow to finish blocks that consensus relied on, no node can catch up. The run then fails, but the verdict on durability is `unproven`, since no data was lost.

Twice a second, the simulator asks each node whether it is [ready and current](../docs/integration.md#ready-and-current), and asks it for rooted blocks that it lacks.
A node may say that it is not ready, or that it cannot tell. These answers fail the run, and are listed in `findings`:

- It says that a rooted block does not exist.
- It refuses a root or gives it up, unless the call failed while its clock was wrong. The finding names the tip and the reason, in a run of real processes too.
- It says that it is ready, though it lacks a root that it should know, or an ancestor of one.
- It says that it is current, though it lacks a block that was rooted over `max_root_age` ago.
- It reports a slot missing that it has not opened.
- It says that it is not current, though it has had no fault, is ready and has a recent root.
- It is not ready at the end, though it has caught up.
