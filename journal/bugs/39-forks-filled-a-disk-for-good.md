# 39: forks filled a disk for good

## How it showed

A node that led while it was cut off filled its disk with its own blocks, and stayed in `disk_fault` through restarts.

`kestrel explore --seed 410007059` at `cfd07c8` ended in the same way. Node 2 came back with an empty disk, and kept 23 slots from before its late start.
The root then stood still for 4 s, while 17 slots of connected forks, five of them its own, filled the disk. The block that was finalized next was not among them.
The explorer did not grow that disk, since it had files before the root.

## Cause

Forks are pruned only after the root has moved, and the root could not move without a block for which there was no room. Besides, every failed write stopped
repair for 500 ms, and on a full disk each new block fails.

## Fix

During a disk fault the protocol names the sets of the next finalized block to the store, which writes them from [its reserve](../../docs/storage.md#the-reserve).
Repair fetches that one block however often other writes fail. Once it is rooted, the forks are pruned.

## Tests

- `a_node_that_led_while_it_was_cut_off_catches_up_without_a_larger_disk`
- `a_disk_that_is_full_of_forks_takes_the_next_finalized_block_with_or_without_an_archive`
- `only_the_next_finalized_block_takes_the_reserve_even_after_a_restart`

## Cost

That of [bug 38](38-a-full-disk-was-never-freed.md). The node's own blocks can still fill its disk while it is cut off, until it is back.

## Failed tries

None was built. Refusing to lead once the blocks above the root pass the limit would not have helped that seed, whose forks were mostly those of others. It could
also stop every leader in a long stall, which only a new block may be able to end.

## Review

An independent review found that the witnesses of unfinished blocks, which every broadcast leaves on a full disk, took the space that the reserve had lent to the
next finalized block. With a reserve of under a megabyte that block then never fitted. `witnesses` now grows only while the reserve is whole. Test:
`witnesses_do_not_take_the_space_that_the_reserve_has_lent`.

The first two tests above fail if the protocol never names the next block, and the third fails if other blocks are not refused.

A second review read this mend and those of bug 36, and found nothing. The changed tests of the limit and of the queue are stricter than they were.
