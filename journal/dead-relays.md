# Routing around dead relays

**The problem.** The erasure code covers the loss of a random tenth of the nodes, but the promise is for any tenth, and the
top tenth has 69% of the stake. It may die in the middle of a block.

**Options.**

- *Each parent skips its dead children.* Every node would have to watch every other, four million pairs.
  Not built.
- *The leader asks a sample how far they have got, and resends if they are stuck.* This would cover
  withholding too. But such a resend would really be repair, which the timeliness promise excludes, and any node could
  provoke it. Not built.
- *The leader probes, and signs a view.* One node does the watching, and only around its own slots. Built.

**One mechanism, not three.** The first sketch probed every validator, then watched a small sample closely, and then
probed every validator again. What was built has a single rule: each validator is probed at a rate in proportion to its
duty, and again every 40 ms while it does not answer. Losing much duty then shows within about 250 ms, and the majority
of validators, which have little duty, are probed about once a slot. A view is made when 12% of the duty has been silent
for 200 ms, and it marks everyone who has been silent for 100 ms. Marking a live node costs almost nothing, so there is
no need to wait for certainty about the far ones.

In `whales-down.toml` the block in flight is sent again, and every node has it 260 ms after the last
byte. [`trade-offs.md`](trade-offs.md) has the same run without views.

**A wrong guess.** Views were sent three times and never acknowledged, on the grounds that only 0.3% of
nodes would miss one. That holds for loss, and not for partitions: a leader that had just come out of one
had announced its view to nobody, and nobody relayed its block. A node now asks whoever sent it a shred
for the view that the shred names.

**And another.** A leader that restarted just before its slot announced a second, different view 1. Everyone
kept the first, so its shreds went to the wrong heads. It now skips that number. That left two ways to sign two views
with one number: a view 2 made before the slot because relays had fallen silent, and a view 1 that came early because
the client had begun the block early. Recording views on disk would not help a node that restarts with an empty disk.
Instead, a view that reacts to silent relays waits for the slot to start, after which a restarted process may not sign
that slot, and no view is made more than 550 ms before the slot. Two restarts in a row never could cause a clash: the
second process is still in its first round of probes when the slot starts.

**Idle clusters.** A thousand nodes with nothing published used 5.9 cores of a busy machine, for probes,
views and repair requests for empty slots. All three now stop when no block has been seen for 30 s. The first
block after that starts without a view, and is sent again if it needs to be.
