# 268. Nodes on old disks that failed were ready without a chain that a peer served

## How it showed

An independent tester of the fixes of bugs 255 to 259 found it on real processes, at `2a76513`.
Three of four validators came back on old disks that were full or failing, and their clients named the old root. They said ready after 6 s, 22 blocks behind the fourth.
That happened in 5 of 6 runs before the fix of [bug 256](256-a-full-disk-was-said-to-have-recovered.md), and in all 6 after it.

## Cause

No block of the claimed chain could be stored, so it looked like one that a liar has made up.

## Fix

At a member that has never been ready, the wait for claims begins anew for as long as its disk fails or hangs.

## Tests

`nodes_on_old_disks_that_are_full_are_not_ready_without_the_chain_that_a_peer_serves` fails without the fix.

## Cost

After a restart of most of the cluster, any peer's claim keeps such a node unready until its disk works ([bug 273](273-full-disks-stay-unready-after-a-restart.md)). It still takes a root, which may free the disk.

## Failed tries

The fix of bug 256 was undone at first, since it was taken for the cause. It is back.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found bugs 273 and 276.
