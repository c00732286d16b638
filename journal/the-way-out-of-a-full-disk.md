# The way out of a full disk

## The problem

A segment moves to the archive only after a seal, a checkpoint and the record of the move. The reserve held room for the record alone. A minute without the archive
left real nodes stuck for good: one kind with a last segment of twenty times its size, and one with a checkpoint of megabytes that was due (bugs 660 and 722).

## Options

| option | result |
| --- | --- |
| The seal borrows the reserve. | One seed of bug 660 passed, and the other failed: its node could not lead during the outage. |
| That, but only while the archive works. | The checkpoint starved instead. |
| Every write yields to a seal or a checkpoint that waits. | The first seed still failed. |
| Files made ahead of time for the checkpoint and its run. | Not built. Each write would have to grow three files. It would also hold against a program that takes every freed byte, but moves do not help against that either. |
| **The reserve grows with the next checkpoint, and the archiver spends it.** | Chosen. |

The state keeps a bound on the size of its checkpoint, and each write must leave that much. Only the archiver lends the reserve to a seal or a checkpoint, and only
if nothing else can move. So an outage does not spend it. The rule by which sets yielded to a starved seal is gone.

## What else it took

- Notes that the disk had refused were charged to the final block, and went into the checkpoint. They now stay in memory until they get room (bug 800).
- A checkpoint that has failed merges nothing the next time, so on a full disk each would leave a run of one page. A checkpoint in the reserve merges what fits there.
- With all that, the script of bug 722 still failed: no node was stuck, but two went at 10 to 50 blocks a second, where the chain made 50. The witnesses of the blocks
  that they lacked had taken whatever the moves freed: a checkpoint of 1.5 MB and its reserve, on a disk of 5 MB. They now get a share.
- Witnesses that got room only after their blocks were rooted stayed in the index for good, which grew to 2 MB of 10. They are dropped, as the root would have done.

## On real file systems

`tests/bugs/record/outage_fills_ext4_and_xfs.py` fills ext4 and XFS images of 320 MB during an outage, and kills and restarts one node on each while it is full. All four nodes reached
the tip with no disk fault left. `store/full_xfs_restart.py`, which has no archive, passed too.

## What is left

The index never moves, so a disk that it fills stays full. A file system with copy on write sets nothing aside.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

Freeing a disk takes space first, so the store sets some aside beyond the end of the last segment. An ordinary write is refused unless it leaves all of this:

| set aside | who may take it |
| --- | --- |
| 16 KiB, and 256 KiB if the node may forget | the records of a move to the archive, and of forgetting |
| 32 KiB, room for the next checkpoint, and with an archive 1/256 of the disk, up to 4 MiB | that, a seal and a checkpoint |
| 16 KiB, and 8 KiB for each of up to 1,024 blocks that are not rooted, but with an archive at most 1/16 of the disk | those, roots and prunes |
| 32 KiB, and room for up to three of the largest blocks | those, and the next finalized block |
| 72 KiB | those, and the records of signed slots, of the client's instructions and of leaders |

If a write is refused and no segment can move, the node seals the last one and writes a checkpoint from the reserve. So a disk that filled during
an outage of the archive frees itself afterwards. On such a disk, the witnesses that wait for a root are from then on held to 1/32 of its size.
That lends the reserve to the file system, where another program may take it. So the room to root and prune the forks is kept back, up to 1/1024 of the disk.
