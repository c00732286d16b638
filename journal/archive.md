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

**One recorded slot, and no list of what has moved.** The record is written after the blocks are verified and before their files go. It
never passes a block that could not be moved. Were it to, a block that had been lost locally would count as archived, and the scrub would
stop looking for it. The record is overwritten in place, because a disk that filled during an outage has no room for a new file.

**Threads of their own.** Reading an archived block on the serve thread or the read thread would have put every recent block behind an
archive that hangs. The size of the local blocks is measured on yet another thread, or the alert would hang with the archive.

**One block for each request of a peer.** A request for headers may cover 64 slots. From the archive, that would let one datagram cause
512 MB of downloads, so such a request is answered for one block. A peer that catches up through archived history therefore learns of one
block in each round trip.

**`object_store` is in a crate of its own,** because it brings an HTTP client and TLS. The store knows only a trait with `put` and `get`,
so `kestrel-node` needs no further package.

## What failed

The size of the local blocks is a running total, since looking at every file four times a second would not scale. A test that lost a
block's file and mended it showed the total drifting: the file was counted as empty, and later subtracted at its full size, so the node
would have settled above its limit. The total is now counted afresh after a block is mended.

## Joining late

A new node fetched the whole chain before it was ready, and needed every epoch to check it. Now consensus can name its first root.

**The block is fetched before it becomes the root.** Recording the bare id as the root would have been less code. But the root would then
not be on the disk, and a mistyped id would have been durable.

**Filling in checks signatures, and so needs the earlier epochs.** The start's id already commits to every ancestor's bytes, so the check
could have been skipped. But the id does not cover the signatures, and a node that stored a liar's bad signature would serve shreds that
its peers count as forgeries. Without the right epoch, honest peers' signatures look forged too. They are therefore charged to a budget of
their own, so that those peers' new blocks are still accepted. Where slots follow consensus, no epoch says who led an old slot, so there
the ids do stand in for the signatures.

**Proofs from before the start are refused,** because the node may take a former leader for the leader of those slots.

**Filling waits for the archive.** At first it did not, and a ten-minute run with a 100 MB limit failed: a node had 113 MB on its disk. Blocks
were being filled in faster than the archiver took them away, which with a slow archive would have filled the disk. The archiver now
grants room for four blocks each time that it has nothing left to move.

**One block at a time** reuses the path that mends a damaged block, and costs at least two round trips for each block. Across the world
that is little faster than the chain grows. A window of blocks would be the next step.

## Measured

`just history` runs four node processes on one folder, with 1 MB a slot, and kills three of them at random. The data was in memory
(`TMPDIR=/dev/shm`), on a busy machine. In every run each node gave back every block, and every folder verified with no flaw. Memory is
that of the node that is never killed, as the median of each sixth of the run. The script wants the last within 10% of the third.

| run | limit | most on a disk | kills | blocks | memory, MB | a late joiner was ready in |
| --- | --- | --- | --- | --- | --- | --- |
| 30 min, an early version | 500 MB | 471 MB | 116 | 4,451 | 39, 47, 47, 49, 57, 57: **failed** | |
| 30 min, before joining late was added | 500 MB | 472 MB | 113 | 4,449 | 39, 52, 52, 53, 53, 53 | |
| 10 min, with the changes below | 100 MB | 97 MB | 33 | 1,482 | 38, 40, 42, 42, 42, 43 | 0.10 s, after 1,225 blocks |

The second run had another seed, and nothing had been done about memory. The first run's memory was in many allocator arenas of 2 to 4 MB,
which suggests that it rose as further threads took a turn at handling a block. So a folder's I/O now runs on the calling thread, and a
single block moves without a new thread. Two ten-minute runs also failed the check, by 6 and 8 MB, in the sixth in which the joiner was served
from the archive. The medians of the last run end at the join; with it, the peak was 50 MB. The check covers the whole run again, and
is expected to fail until that growth is explained. With 8 MB blocks, reading the whole chain back from the archive took a node to
132 to 194 MB, where a node without an archive stays near 70 MB.

`just history-s3` runs four node processes for 20 s against the S3 server of `moto`, with 1 MB blocks, an 8 MB limit and five kills.
It freezes the server until node 0 is over its limit and has rooted ten more slots. Every node then gave back all 43 blocks. Amazon's own
S3 has not been tried.
