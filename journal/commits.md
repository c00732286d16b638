# What a commit costs, and who shares it

Unless a table says otherwise, figures are from a busy virtual machine with EPYC cores and ext4 without a journal, in an optimised build that is not the release one. One figure moves by a fifth between minutes.
[The benchmarks](../docs/benchmarks.md#the-store) have the quiet runs.

## The problem

With 16 lanes every 50 ms, the store's threads took 340 µs for each block of 2 kB, a third of the whole node, and 410 to 450 on this machine. The aim was 60. A bare write with its sync had been
timed at 24 µs, so the guess was that the time went into `openat`, `fallocate` and the store's own code.

**That guess was wrong.** The guards' calls are about 5% of the write thread. The time goes into *trips*, in which the thread rings the disk, sleeps and is woken. Each costs 25 to 40 µs of processor here, most of it in the
hypervisor, and leaves the caches cold. A commit made nine, and the upkeep after it more. There was a commit for every second block.

This is a bare program that commits 8 kB of sets and four record pages every 5 ms. Each row adds to the one before. The last two columns are loop devices, whose own threads are not counted.

| CPU µs, and sleeps, for a commit | ext4 without a journal | ext4 | XFS |
| --- | --- | --- | --- |
| as it was: allocate, write the sets, sync, write the records in two parts, sync | 418, 9.9 | 451, 6 | 260, 8 |
| allocate 1 MiB ahead | 340, 8 | 405, 6 | 235, 8 |
| write zeros there, so that no sync saves extents | 249, 7.2 | 266, 6 | 159, 6 |
| the first record page goes with the sets | **238, 6.1** | **250, 5** | **125, 5** |
| not taken: `O_DSYNC` in place of the syncs | 254, 6.1 | 254, 5.1 | 169, 5.1 |
| not taken: one write and one sync | 178, 4 | 161, 3 | 92, 3 |

On XFS the four rows took the wait from 1.8 ms to 0.8, and on the first disk from 1.2 to 0.6. The loop device under ext4 was too uneven to tell.

## What was done

These are µs for each block of 2 kB in `kestrel bench`, in alternating runs.

| | write thread | upkeep | scrub | until complete, p50 ms |
| --- | --- | --- | --- | --- |
| before | 323, 342, 294 | 74, 73, 65 | 24, 32, 42 | 2.5 to 3.5 |
| the rows above, a turn's writes handed over together, and the upkeep at a pace of its own | 195, 222, 230 | 19, 21, 23 | 19, 31, 21 | 1.6 to 2.8 |
| and one commit in 10 ms | 156, 113, 134 | 7, 4, 5 | the same | 7 |
| not taken: one in 20 ms, one run | 112 | 4 | | 13 |

The three changes of the second row were timed apart only in the bare program.

- **The first record page may go with the sets** if the frame has several, since a frame counts only when each has a sound copy. A frame with one page is written as before.
- **A stretch is at most a 32nd of what the process has committed.** With a 16th, 400 tiny blocks took 9,984 bytes each, where the promise is 10,000.
  At first only the stretch itself was allocated ahead. The reserve grows and shrinks with every block, so there was still one `fallocate` for each commit. Now every allocation takes a stretch more.
- **The end of a turn begins the commit.** At first the write thread kept its own 10 ms, which drifts against the beat, and an answer waits for the next turn. Its timer is now only for when no turn ends.
- **The record of a slot goes ahead** of blocks that are held. Taking them along would have made a leader wait for two syncs and not one. It passes nothing else, and nothing that was due anyway.
- **The upkeep is woken at most five times a second,** after 16 times in a row, so a slow chain's `head` follows each commit as before. At a busy node it lags by up to 0.2 s, or 1 s once the blocks stop.
  `head` is only a lower bound, and each frame says how far the log was synced. So all that changes is how long the very last commit could lose both copies of a page and pass for torn.
- **The scrub** made about 25 reads in each step, of one page each. It now reads chunks of 64 KiB. The table hides that, since a new folder's scrub mostly rests. Its cost is a fixed share of a core, and not of a block.

## What is left

Of the write thread's samples, 62% are in the kernel, and half of those are the trips themselves. 26% are the store's own code and 12% the allocator, with no function over 3%. The bare program's 238 µs, at 0.28 commits for a block,
are 67 µs, so **60 is under the floor on this machine** with two syncs in two beats.

| option | why not |
| --- | --- |
| One sync for small blocks, with their bytes in the record | It saves a quarter of a commit, and needs a new kind of record. Without those bytes, [damage passes for a torn write](sets-and-records.md). |
| A block's record rides with the next commit's sets | It halves the trips and adds 10 ms. One commit in 20 ms does as much, and adds 5. |
| Writing a small frame whole once its sets are durable | It saves a write, and a power cut could then tear sets that the record already claims. |
| Keeping the segment open, and checking the folder's place less often | It saves 5%, and a removed or replaced file would be noticed later. |

## Large blocks

The aim was 1,100 MB/s at 0.5 ns a byte, with no cold copy. **The copy stays,** since it is the cheaper way. A bare program wrote 1 GB of cold sets, in frames of 1.5 MiB, three times:

| | to the disk: MB/s | ns a byte | to tmpfs: MB/s | ns a byte |
| --- | --- | --- | --- | --- |
| one warm buffer, with no sets | 2,480 to 3,260 | 0.04 | 1,490 to 1,550 | 0.66 |
| **copy to one huge page, and sum there** | 2,070 to 2,350 | 0.11 | 1,280 to 1,510 | 0.66 to 0.78 |
| sum in place, and `pwritev` | 1,340 to 1,570 | 0.17 to 0.20 | 1,330 to 1,460 | 0.69 to 0.75 |
| the same, if the sets are on huge pages | 2,200 to 2,350 | 0.09 | 1,340 to 1,530 | 0.66 to 0.75 |

The checksum must read each set anyway, and pinning and sending hundreds of small pages costs more than a copy does.

**The checkpoint was the gap.** It repeats the witness of every set that is not rooted, twice, at each seal. With a gigabyte unrooted that is 20 MB for each segment of 64. A large checkpoint now puts the next one off.
With that, and a quicker look for pages that could pass for records, blocks of 8 MB went from 790 MB/s at 0.67 to 0.74 ns a byte to 1,320 at 0.35. A start after a crash may then read up to a second more of the log.

The quiet runs show less: 1,100 to 1,280 MB/s, which is half of a bare log. One thread copies and then waits for the disk, in turn. A second buffer, written by another thread, would overlap the two. It was not built.

## Reading and publishing

A small old block takes three trips: two for its record, and one for its bytes. Commit `1df26be3`, which is **not merged,** has clients and peers share the scrub's way of reading, with chunks that last 100 ms.
Together with opening and reading a small block in one visit to the read thread, which is merged, that took a range of 2 kB blocks from about 2,400 a second to 8,600 and 9,500. The two were not timed apart.
The quiet runs were made with it too. It does not change how the store writes.

**`Publish` stays at 300 to 470 MB/s,** through the library and gRPC alike, and with links declared at 100 Gbit/s. A block of 8 MB takes 24 ms, and the packet thread is busy for 20 of them: a fifth in coding and hashing, a fifth in
faulting fresh memory in, and the rest in signing and in making each shred. The store gets the first set after 12 ms, and ends 4 ms after the last. Handing it writes during a long turn gained nothing that stood out from the noise.

**Catching up is not limited by the stores.** At 190 MB/s the asker's packet thread was 90% busy, its write thread 16%, and each of three servers' serve threads 13%. One server would reach a whole core near 480 MB/s,
of which coding and hashing the sets again are 30%, and sleeping and waking 20%.

## One block for each try

Under a limit of 100 kB, catching up on 500 tiny blocks came to take 12.5 s where its test allows 10. It passed with the changes above on the old wire. A trace showed one block every 26 ms, which is the ledger's rest after
a set is put off: the archiver had made room within 2 ms. [Folding](folding.md#what-failed) had met the same cycle, and probably only moved away from it. The ledger now tries again after 5 ms if the store has just taken a set.

## A test that changed

`a_tiny_block_of_a_slow_chain_takes_under_ten_kilobytes_and_an_empty_view_under_one` measured the views by the growth of the folder, which now shrinks, since they fit in what was allocated ahead. It counts their written pages.
The blocks are still charged all that is allocated. Both limits stand.
