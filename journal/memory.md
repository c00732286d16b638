# The memory of an overloaded node

**The problem.** An overloaded node should stay within 160 MB. With 8 MB blocks, four nodes that shared one core held 178 to 263 MB.

The measurements are of the audit's `a_node_catches_up_on_a_disk_smaller_than_the_chain[clock]`, confined by `taskset` to one core of
a busy machine, with three leaders. In all these runs the ledger grew too slowly for the test itself to pass. Each column is one run, and
the parts are from `heaptrack`, at each node's peak.

| MB | before | after |
| --- | --- | --- |
| whole shreds in partial sets | 62 to 73 | 24 to 27 |
| a leader's coded sets | 41 to 46 | 16 to 32 |
| a leader's shreds on their way out | 10 to 18 | 16 to 26 |
| resident, in a run without `heaptrack` | 202 to 215 | 131 to 135 |

## What changed

- **Partial sets.** An overloaded node gets a part of every set, and kept it for ten seconds after its last shred. Now the slots whose waves
  are over keep their parts only until those add up to one largest block, the most recently used slot first. A slot whose waves may be running is
  never touched, so a leader that fills the room with sets of its own cannot make another's block late. It can only make repair fetch more.
- **Coded sets.** When the later waves ran out of time, the shreds that were still queued kept the block's sets in memory for 1.6 s more.

The price is that repair must fetch what was dropped. In `half-capacity` with 20 nodes, on seeds 1, 2, 3 and 231, the slowed nodes caught up
in 4.2 to 6.1 s before, and in 6.2 to 7.9 s after. The test of that scenario allows 10 s.

## What remained

A node that leads *every* slot, and cannot send its blocks as fast as its client gives them, holds up to seven unsigned blocks until each is too
late. In two such runs it reached 170 and 191 MB. A leader [now refuses](bugs/48-memory-went-over-160-mb.md) to begin a block while it is that far behind.
