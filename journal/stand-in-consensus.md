# Consensus as a script

**The problem.** A run needs somebody to say what each leader builds on and when the root moves. It has to work in the
simulator, on one machine and across hosts with no coordinator, and it must never root a block that nobody can get:
every node would then fail to catch up, through no fault of the protocol.

**Options.**

- *Votes.* The stand-ins tell each other what their nodes completed. That follows the real run, but needs a network of
  its own that survives the very partitions and power cuts under test. Worse, it hides failures: a block that the
  protocol loses is simply not rooted, and the run passes. Not built.
- *A script.* Shredding is deterministic and the faults are known, so the chain can be worked out from the seed. The same
  code serves all three ways of running, and the checker knows every id and hash before the run starts. Chosen.

**The rule** is to build on a block, and later root it, only if all of these hold:

- The block is whole, well coded, and not a jam or built on a made-up parent.
- Its leader has no fault from the slot's start until 3 s after the block should have left.
- The leader has had time to recover from earlier faults: at least 3 s, and the time to fetch what it missed.
- Some node that can get the block never loses its disk or fails for good.

It errs toward not building on a block, because the two mistakes are unequal. A
block that is passed over is still published, measured and pruned. A block that is wrongly relied on fails the run. So
the script builds on a block only if its leader stays up for 3 s afterwards, long enough to serve repair. It also
assumes that a leader catches up after a fault at 200 Mbit/s rather than the promised 320.

Watching the leader is not enough. If every node later comes back with an empty disk, or the only nodes that heard the
block go away for good, the block is gone though its leader was healthy. Hence the rule that some node must keep it.

Blocks on losing forks must still be given the promised second in which to complete. If the root moved as soon as the
last fork's slot ended, it would prune a block that was sent 400 ms before. So the root stays where it is for
`finalize_after` more slots.

**What it costs.** Every block is shredded once beforehand, on every host: planning the 75 slots of 8 MB in
`forks-and-restarts.toml` took about 1.1 s on a busy machine. Faults applied from outside must be declared, with a margin.
And chains are shorter than real consensus would make them: when a partition takes the largest stakes, which lead most
slots, most blocks around it end as losing forks.
