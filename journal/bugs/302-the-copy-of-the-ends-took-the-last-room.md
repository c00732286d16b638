# 302. The copy of the chain's ends can take the last room of a full disk

## How it showed

An independent tester of the fix of [bug 275](275-the-newest-archived-blocks-needed-a-peer.md) found it on real processes. A folder of the build before it, with two local blocks of 2 kB and no free byte, was upgraded. Its root then stood still, 5 times of 5, where the old build caught up. With 4 kB more room, or one more block, it caught up too.

## Cause

The archiver makes the new file of 16 kB whenever it fits, even in room that the reserve has given up. Here nothing else could move to make up for that.

## Fix

None. That fix stays, since it keeps archived blocks from being lost, and this needs a full disk with next to nothing on it that can move. A threshold of free room would only move the edge. Making the file only while the reserve is whole would mend it, but the archiver cannot see the reserve, and a start does not know its size until it has a fork.

## Tests

`an_upgrade_leaves_the_last_room_on_a_disk_to_the_next_final_block` is expected to fail.

## Cost

None.

## Failed tries

None was built.

## Outcome

Obsolete since [the archive takes whole segments](../archive-of-segments.md), and `chain-ends` is gone. The marked test was removed in `94145361`, so it shows no fix. [The log](../log.md) has the tests of `full_disk` in its place.
