# 255. A root that could not be written kept a node ready while it fell behind

## How it showed

An independent tester of the fix of [bug 234](234-a-node-with-a-hung-disk-stays-ready.md) found it on real processes, at `80af9fd9`.
The writes or the syncs of two of seven nodes failed, and their clients named a root. The two missed a block in a short cut, and three of its five holders were then cut off.
They said ready for all 25 s, in 3 runs of 3. With no root to write, they were `Behind` within 5 s.

## Cause

A root is tried again every 500 ms, and repair waits as long after any failure. So the block was never fetched, and no write of it failed. Only such a write counted against the disk.

## Fix

Any disk fault counts (D4). The exception for disks that fail together stays.

## Tests

`nodes_that_cannot_write_a_root_are_not_ready_without_a_final_block_that_they_have_missed` fails without the fix.
In the tester's case with failing writes, both nodes were `Behind` 3 s after the block, and ready within 0.6 s once their disks worked and the cut had ended.

## Cost

A node with a disk fault can be `Behind` although it lacks nothing, while too little stake is level with it. No format changes.

## Failed tries

None.

## Review

An independent tester attacked the fixes of bugs 255 to 259 on real processes at `2a76513`, and found the changed tests as strict as before. It found bugs 268 and 269.
