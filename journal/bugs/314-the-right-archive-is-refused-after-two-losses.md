# 314. The right archive is refused after it loses the two blocks that moved last

## How it showed

An independent tester found it on real processes at `1ef9e49`. A joiner filled in to genesis, and its archive then lost the four oldest blocks. Two are enough.
In 3 runs of 3 the archive was refused as emptied, or an old copy. The four gave `UNAVAILABLE` and were never fetched, although a peer had them (P71).
No block moved again, so the disk grows past its limit (P73). Other archived blocks were still read. The same happened in 2 runs of 2 when two mended blocks were lost a second time.

A restart does not cure it. `kestrel archive adopt` on the same archive did, and all 240 blocks were then read.

## Cause

The fix of [bug 279](279-an-old-copy-without-the-filled-in-blocks-passed.md) caused it. The archive must have one of the two blocks of any kind that moved last, and a refused archive takes no move that could change that pair.
After a fill those are the two oldest blocks, until later ones move. That is soon on a live chain at its limit, and late on an idle one or with room to spare.
The build before mended the blocks and went on. It too refused an archive that had lost the two blocks that last moved in their turn.

## Why it is not fixed

Take a copy of the archive two blocks before the fill's end. It has the same identity and the same objects as the right archive after this loss, and the node's folder is the same in both cases.
So no check of those can refuse the one and accept the other. But P70 asks for the first, and P71 for the second. Only the operator knows whether a better archive exists.

The fix of bug 279 stays, since that bug was worse. There the node said `DATA_LOSS` of blocks that were safe, and moved later ones into the wrong archive.
Here it keeps its blocks, writes nothing, and shows the fault.

## Tests

`the_loss_of_the_two_blocks_that_were_filled_in_last_is_damage_and_needs_no_operator` shows it, and is expected to fail.

## Failed tries

None was built. Asking for one of more than two blocks would bear more losses, but let every copy pass that lacks as many.
A counter in the archive, written after each move, would tell a true snapshot from a loss. It is a new format, nodes that share an archive would each need one, and a copy that is made object by object can have the counter without the blocks.

## Outcome

Closed by [a receipt after each move](../archive-of-segments.md#bug-314), unless the archive loses that too. The marked test was replaced by `the_loss_of_the_objects_that_moved_last_is_damage_and_needs_no_operator`, which passes.
