# The store: one file for each slot, and no database

[docs/storage.md](../docs/storage.md) has the format. This is why.

All figures are from a 32-core virtual machine with one virtio disk (ext4 with no journal, mounted with `discard`;
1.3 GB/s of direct writes). **Other builds and tests ran throughout**, with load averages from 10 to 100, so only
large or repeated differences mean anything. *Wait* is from a block's last set being due to its sync returning, as
p50 / p99 in ms. Each store is a thread that takes sets evenly over 400 ms and then saves a root; the stores' blocks
end within 150 ms of each other. Rows marked C are a bare program that makes only the system calls.

## The layout

`Complete` waits for the disk, and a database for the index would add a second sync to that wait.

| layout (C, writes of 512 KiB) | 50 stores, 8 MB: wait | CPU ms a block |
| --- | --- | --- |
| **a file for each slot, direct, ending in its manifest** | 0.7 / 2.2 | 2.5 |
| one log for all slots, direct | 0.8 / 2.3 | 2.7 |
| a file for each slot, and a second sync for an index | 1.6 / 22.7 | 3.0 |
| a file for each slot, through the page cache, synced at the end | 99 / 169 | 29 |

We expected the log to win with 1,000 stores, since it creates no files. With each set written as it came, three
alternating runs at 250 kB gave 6.4 / 234, 2.1 / 12 and 2.7 / 17 for the log, and 2.2 / 14, 1.5 / 3.6 and 1.7 / 3.5
for files, which made about 15% more writes. An earlier pair, each run right after deleting thousands of files, went
the other way (1.9 / 57 against 30 / 428): on this file system deletions slow the creations that follow.

With nothing to choose in speed, files win on simplicity. A slot's path is computed, so there is no map to keep,
damage or rebuild, and pruning is `unlink` where a log needs holes or compaction. The price is an inode for each slot,
a second sync (the directory's) for a block of one set, and a copy when one of two versions of a slot is pruned.

The root changes every slot on every node, so it overwrites pages that exist, which needs no allocation and worked on
a full disk. The latest entries of the list of rooted blocks are saved in the same page, so the list needs a sync of its
own only once in 32 slots.

## Directories, when slots have gaps

Each directory used to hold 8,192 consecutive slots. With slots numbered `height × 2¹⁶ + round`, that was one block, and opening, each
measurement and each step of the archiver listed them all. 50,000 local blocks had 49,965 directories, and a step took 242 ms against 27 for dense slots (tmpfs).

| option, judged by arithmetic | what is wrong with it |
| --- | --- |
| a directory for each byte of the number | `height × 2³²` gives each block three directories of its own |
| the same, without the bytes that are zero | every block that is not of round 0 has a directory of its own |
| a fixed number of directories, chosen by a hash | each grows with the chain, and finding the slots after the root means listing all |
| a new directory for every few thousand blocks | a path then depends on what a node has stored, and nodes share an archive |
| **skip the zeros, and the last hexadecimal digit** | rounds from 16 on take a directory, and numbers without zeros are as bad as before |

Skipping more digits would make more rounds free, but a dense slot that ends in zeros looks like a height, so the upper directories would fill
with thousands of files.

The tally of the files' sizes had costs of its own that grew with the local blocks. It added up all its runs at each measurement, and a write to an
old slot made it look at every later file again. It now keeps the sum, and looks only at the runs that were written to. Having the writer keep
one exact sum would be cheaper still, but that sum would stay wrong for good once somebody removed a file.

## When to write

A write costs more than its bytes. One store, 8 MB (C): 10.6 ms of CPU at 128 KiB a write, 5.5 at 512 KiB, 2.4 at
2 MiB. So the first version held sets back until it had 512 KiB.

That was wrong for small blocks. A 250 kB block was then written all at its end, and 1,000 of those within 150 ms
are 1.7 GB/s, more than the disk takes. Three alternating runs (C):

| 1,000 stores, 250 kB | wait |
| --- | --- |
| all at the end | 94 / 173, 48 / 116, 7 / 506 |
| **the first set at once** | 2.2 / 14, 1.5 / 3.6, 1.7 / 3.5 |

Now the first set is written at once, which also gets the file's name synced early, and each later write doubles the
file, up to 1 MiB a write. A new folder's directories and state files are made on opening, for the same reason.

## Half of the limit was our own buffer

Forty nodes at 8 MB a slot failed on this disk, which took 810 to 1,090 MB/s of random bytes from `dd`. We put that down to
the hardware, and ran them in memory. That was half wrong. `fio` got about 1,000 MB/s whatever the size of a write (128 KiB to 4 MiB)
and with or without syncs. A cost for each byte that no batching moves may be a cost for each *page*: a megabyte of ordinary
memory reaches a virtual disk as 256 pieces. Twenty writers, files of 8 MB, one run each (C):

| written from | MB/s |
| --- | --- |
| ordinary pages, 1 MiB a write | 1,111 |
| **one huge page, 1 MiB a write** | 2,300 |
| the same, 2 MiB; 256 KiB; into preallocated files | 1,934; 1,667; 1,823 |

So the writer's buffer asks for a huge page. `full-size` went from a p99 of 1,624 ms, with timeliness broken, to 193.
`forks-and-restarts` still failed after its partition healed, when twelve nodes read from the rest. Large reads now land in
such a buffer too, and the last reading of a run went from 1,345 to 2,886 MB/s. It costs 2 MB for each buffer, and where
there are no huge pages it is as it was.

The disk still has a limit of its own: later that day the same bare writers got 1,450 MB/s for their first 15 GB, and then 320
to 450. The runs above wrote too little to show it, and `full-size` now meets it in its last slots.

The first version of the reads handed back an unaligned copy, which the code that prunes one version of two then wrote with
direct I/O. A real run showed it at once, as disk faults.

## What it comes to

`cargo run --release -p kestrel-store --example load -- FOLDER STORES BLOCK_BYTES SLOTS`, the last run of each:

| stores | block | wait | saving a root | CPU ms a block |
| --- | --- | --- | --- | --- |
| 1 | 8 MB | 1.3 / 1.7 | 0.3 / 0.4 | 4.8 |
| 50 | 8 MB | 3.1 / 9.3 | 2.3 / 10.4 | 5.0 |
| 1,000 | 250 kB | 0.8 / 10.6 | 0.6 / 9.9 | 0.5 |

Three other runs of the same code with 1,000 stores gave 2.5 / 30, 4.2 / 452 and 12 / 770. That load is half of what
the disk can take, and twice as much at its peaks, so anything else on the disk shows in the tail.

**The aim of 1 to 2 ms of CPU for 8 MB is missed**: runs ranged from 4.4 to 7.9. The bare calls alone took 2.5 to
5.5 here. In a profile, switching tasks and notifying the virtual disk of new requests were the largest items. The checksum
and the copy into an aligned buffer were each half the size of the first. The copy could go if sets were built in
aligned memory; larger writes would save more, at the cost of memory and of a longer last write.

| history (blocks of 100 bytes) | opening, ms | RSS, MB |
| --- | --- | --- |
| 1,000 | 1.1 | 6.1 |
| 10,000 | 2.6 | 6.2 |
| 50,000 | 1.5 | 6.2 |
| 50,000, and 20 forks of 8 MB | 15 | |

Those are reopenings, with the directories still cached. Reading 8 MB back took 14 ms.

Opening has since come to read the latest 4,096 links and the log of what was dropped. In the dev profile, at a load average of 30,
it took 7, 14 and 21 ms for histories of 1,000, 5,000 and 10,000 blocks. A test checks that the bytes read stop growing at 4,096.

## Do the crash tests catch real mistakes?

They run one script on a disk in memory, and at each of its writes, syncs and changes of name they cut the power
(losing or tearing what is unsynced), kill the process, or start failing. Twelve safeguards were removed in turn:
each of five syncs, the check of data checksums, the check for torn blocks on opening, forgetting after a failed sync,
noting a write behind the root, never replacing a sound set, the salt, and the second state file. Each removal failed a
test. The last was caught only by a damage test, since few random cuts tear both copies in a state file, so a test
now tears one save a thousand ways.

The suite also passed on ramfs, which refuses direct I/O. On a 15 MB tmpfs, a block failed with the real `ENOSPC`, the
leader record could still be saved, and the block went through once a file was removed.

## A salt was not enough

Block data and manifests share a file, and the salt in a record's checksums was meant to keep a leader from forging
a manifest. But both CRCs follow from one 32-bit state, so each page of a block was a guess at 32 bits, not 64: about
one full block in two million would hold a page that passes. A test that is given a lucky guess made the store report
a block that nobody signed. A manifest now ends in a keyed BLAKE3 MAC, which makes this disk format 2. Replacing the
CRCs in every record was the other choice, but no other record shares a file with block data, and `identity` must
keep its form so that any version can name a folder's format.

## A lost state file looked like a torn one

Saves alternate between two files, and opening took the newest sound record in either. So deleting the newer file gave the save
before it, without the slot that the node had just signed, and the node would have signed that slot again. A test that removes each
file in turn showed it. The difficulty is that a torn save leaves the same evidence, and must not stop a node from leading.

| option | syncs before a slot is signed | what is wrong with it |
| --- | --- | --- |
| write both files, one after the other | 2 | it doubles the wait at the start of every slot that the node leads |
| doubt whenever a file has no sound record | 1 | an ordinary power cut can tear both copies, and the node then waits for its client |
| **keep the slots led and the floor in one sector** | 1 | 30 ranges fit, not 32; losing the older file causes doubt too |

A sector is old or new after a power cut, never unreadable, so an unreadable one means damage. On a drive that tears sectors the
mistake is on the safe side. A test tears one save a thousand ways and never finds doubt.

## The log of what was dropped

A client that replays its events needs the prunes and voidings that it missed, and a prune is how a full disk gets room. So the log
is a ring in a file of fixed size. Records would have needed two copies written in turn, since each write shares a page with earlier
entries. Cells of 64 bytes with their own checksums need one write and one sync, and damage costs only the entries that it hits.

A block that was dropped and is held again must not be replayed as dropped. Searching the rooted chain for each of 4,096 entries
would take thousands of reads on opening, and perhaps the archive. Instead, rooting a block erases its entries, which is rare.

Adding a drop to the crash tests' script found an older flaw. If a block's sync failed, and so did cutting its file back, the block
was absent in memory and present on disk. A prune of it succeeded and did nothing, and a restart brought it back. Such a slot is now
marked, and its file is rewritten before it is closed or pruned.
