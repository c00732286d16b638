# History that fits a disk

Full blocks come to 1.7 TB a day, and the fifth promise forbids pruning the root's ancestors. So a node filled any disk in days. It may
now move old blocks to an archive. [`docs/storage.md`](../docs/storage.md#the-archive) has the format and the steps. One design was
built and measured; the alternatives below were rejected by reasoning.

## Decisions

**One object for each block, not the slot's file.** A slot's file has its sets in the order of their arrival, and a manifest under the
folder's secret key, so no two nodes' files are alike. An object made of signed headers and data is the same at every node, and verifies
against the id that the local chain already holds. That is what lets nodes share an archive with no locks and no leader: each reads first,
and writes only if the object is absent or wrong. Packing many blocks into an object would save requests, but nodes would have to agree on
the packs.

**Read back, and not only an acknowledged write.** An archive that acknowledges and stores nothing, or something else, would otherwise
destroy the only copy. It doubles the traffic of the node that writes. The tests have archives that forget and that garble.

**One recorded slot, and no list of what has moved.** The record is written after the blocks are verified and before their files go.
It is overwritten in place, because a disk that filled during an outage has no room for a new file. At first it never passed a block that
could not be moved, lest a lost block count as archived. But mending that block, or cleaning a rival version out of its file, takes space, and
[the explorer](explorer.md) showed full disks that stayed so for ever. The record now passes such blocks, and lists the damaged ones as owed.

**An identity for the archive.** An empty mount point looks like an empty archive. So an operator makes each archive by hand, the folder
records which one it uses, and every move checks that before and after. A folder archive is opened once for a whole move, since looking each
path up afresh let an unmount send writes to the directory underneath.

**Threads of their own.** Reading an archived block on the serve thread or the read thread would have put every recent block behind an
archive that hangs. The size of the local blocks is measured on yet another thread, or the alert would hang with the archive.

**A bound on each request of a peer.** A request for headers may cover 64 slots, which at first would have meant 512 MB of downloads.
An object now has its headers in front, so they are read by themselves, for at most eight blocks. Sets are read in runs of 1 MiB.

**`object_store` is in a crate of its own,** because it brings an HTTP client and TLS. The store knows only a trait with `put` and `get`,
so `kestrel-node` needs no further package.

## What failed

The size of the local blocks was a running total over the rooted chain, since looking at every file four times a second would not scale.
It drifted when a lost file was mended, it had to wait at any slot that was still being written, and it missed the blocks before a late
start. The size of each run of 64 files is now remembered until the writer opens one of them.

Memory grew while a joiner was served, to 212 MB with 8 MB blocks. Whole objects were read for each request, and glibc kept each
thread's arena at its own peak: a node with 35 MB in use had 148 MB resident. Objects are now read in parts, and `kestrel` tunes glibc.

## Joining late

A new node fetched the whole chain before it was ready, and needed every epoch to check it. Now consensus can name its first root.

**The block is fetched before it becomes the root.** Recording the bare id as the root would have been less code. But the root would then
not be on the disk, and a mistyped id would have been durable.

**Filling in needs no epoch.** The start's id commits to every ancestor's bytes, and each header names its signer, so every signature can be
[checked](ids-and-signers.md) without knowing who led. An earlier design needed the old epochs for that.

**Proofs from before the start are refused,** because the node may take a former leader for the leader of those slots.

**Filling waits for the archive.** At first it did not, and a ten-minute run with a 100 MB limit failed: a node had 113 MB on its disk. Blocks
were being filled in faster than the archiver took them away, which with a slow archive would have filled the disk. Filling in now
takes only the room that the archiver has freed, as [catching up](catching-up.md) does.

**One block at a time** reuses the path that mends a damaged block, and costs at least two round trips for each block. Across the world
that is little faster than the chain grows. A window of blocks would be the next step.

## Measured

`just history` runs four node processes on one folder, and kills three of them at random. One of them falls far behind three times: after a
downtime, after an outage of its archive, and on an empty folder. Another joins late. The data was in memory, on a busy machine. In every
run each node gave back every block, and every folder verified with no flaw. The medians are those of the node that is never killed, in each
sixth of the run. The script wants the last within 10% of the third, and no node ever above 160 MB.

| run | commit | limit | most on a disk | kills | blocks | median memory, MB | peak of any node | caught up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 min, 1 MB blocks | `7cb3bdf` | 500 MB | 479 MB | 80 | 3,886 | 39, 40, 60, 60, 61, 62 | 62 MB | 2,448 MB in 33 s |
| 5 min, 8 MB blocks | `b4af3c8` | 200 MB | 184 MB | 14 | 674 | 73, 100, 100, 102, 102, 102 | 110 MB | 2,096 MB in 36 s |

An early version failed the check on memory, with 39, 47, 47, 49, 57 and 57 MB.

`just history-unmount` puts the archive on a real mount, and slows every lookup of a path. In 30 s at `b4af3c8` it was unmounted 220 times.
Nothing was written under the mount point, and every node gave back all 259 blocks.

`just history-s3` runs four node processes for 20 s against the S3 server of `moto`, with 1 MB blocks, an 8 MB limit and five kills.
It freezes the server until node 0 is over its limit and has rooted ten more slots. Every node then gave back all 43 blocks. Amazon's own
S3 has not been tried.
