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
