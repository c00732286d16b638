# 321. A node that was restored from an old backup went over its limit (open)

## How it showed

Seed 890016284 of the explorer found it at `dce9fa4`, and fails at `591456a` too. A node came back on an old backup, with slots that follow consensus. It took 26 recent blocks that did not connect, and was then given its epochs and a root. While it caught up it held 631 kB, with a limit of 340 and an archive that worked (P73). It caught up, and lost nothing. It was not shown on real processes.

## Cause

Not traced to the end. Just before the peak it completed the blocks in the gaps between those, far ahead of its root.

## Fix

None was tried: it was found after the last change of the code.

## Tests

`a_node_that_is_restored_from_an_old_backup_catches_up_within_its_limit` runs that seed, and is expected to fail.

## Cost

None.

## Failed tries

None was made.
