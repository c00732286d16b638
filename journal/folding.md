# Folding small frames

## The problem

A commit never touches a confirmed page, and keeps its records twice, so it takes 8 KiB. A slow chain shares no commits. On real nodes a block of 100 bytes took 23 to 30 kB, where the old store
took 12, and an empty view took 7.7 kB (bug 370). Bursts of small commits also took nodes over a small limit in the explorer.

## The options

Only the last was built. The other figures are arithmetic.

| option | a tiny block | why not |
| --- | --- | --- |
| Put tiny sets in the record page. | 19 to 26 kB | It saves one page of six. |
| Let a root wait for the next block's commit. | 15 to 22 kB | `SetRoot` would take a slot. |
| Keep the second copies in a ring that is overwritten. | 15 to 19 kB | It adds a file that must agree with the log. |
| Rewrite a sealed segment densely. | about 4 kB, in the archive too | Positions change, it needs room, and a slow chain seals once in 20 minutes. |
| **Repeat small frames in a later one, and make holes of them.** | **7.0 kB**, and 0.6 kB for an empty view | |

The last row is from `folding.rs` in the store's tests, where a block has four commits and would take 36.9 kB. The audit's 300 epochs, which left 2.5 MB, now stay within its 1 MB.

A copy has the old frame's position and stamps, so the fold is undone in one place, below everything that reads frames. Only the scrub knows of it: a missing copy of a folded frame is no damage.
Repeating all earlier records in every commit was considered first. It would make a hole after each commit, and could never use more than one page.

## What it costs

- One commit in 16 writes a few more pages, and the keeper then makes some holes. No sync is added. Neither was timed, since the machine was busy.
- Reading the record of an old, small block takes one more read, or up to 16 while its neighbours are large.
- Losing both copies of a page can lose 16 commits, where it lost one. One bad sector still loses nothing.
- **An archive gains nothing,** since its objects have zeros for holes. They grow by the copies.

## What failed

At first every small frame was folded, which made holes between all blocks. With 256 processes on one ext4 disk, `long-cut` then had a p99 of 775, 436 and 383 ms, and the first of those runs had a late block.
It had 244 and 236 at `1e09b006`, and 226 on tmpfs. Frames before a large set are now left alone, which by itself gave 229 ms, and 316 s of processor time in place of 423 to 494 (one run).
The price is that a block of 64 KiB or more again keeps the pages of all its commits. Smaller blocks still pay for their holes, and that has not been timed.

Holes were made in the empty segment that a recovery puts in a lost one's place, and hit its seal. That could happen before too. The keeper now leaves such segments alone.

The search for a copy crosses blocks' bytes. Two unreadable sectors there were taken to hide a frame, and the node did not start (bug 440, explorer seed 964003448). They now count only if no copy is found.

With a limit of 100 kB, catching up on 500 tiny blocks took 13 s where its test allows 10, since one block got room at each try. Other work was merged meanwhile, so the fold may not be the cause.
The store had counted 16 KiB of future commits for each waiting block. It now counts half of that for all but the latest.

## Tests

| test | change |
| --- | --- |
| `what_a_replaced_or_forgotten_epoch_leaves…` | It demanded exactly two pages for each commit, and now allows at most one. |
| `a_power_cut_at_any_step_of_a_move…` | Its 16 blocks no longer made the ten steps that it demands, so it has 20. |
| the audit's `an_epoch_at_every_height…[all_but_two_pages_a_frame]` | It went. The case `folder`, which was expected to fail, has the same limit without that allowance. |

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A frame takes two pages for its records, however few they are. So after 16 small frames, a commit repeats their records in its own frame, and their record pages
become holes. A tiny block of a slow chain then takes under 10 kB, and a slot without a block under 1 kB. In an archive, where holes take space, they take up to 40 kB and 9 kB.
A frame is folded only within the length that its file had when it was written, since a program such as `tar` copies no more than the length that it first saw.
