# Bugs 381 to 383: the explorer's failures on the log

About one seed in 400 failed, and nine seeds were on record. Each was traced with a line for every commit, move and replayed record. They had eight causes.

## The wrong guess

Bug 381 was blamed on `rivals[0]`, by which a recovery chose among archived objects with one number. The trace showed an empty archive.

| seed | cause | change |
| --- | --- | --- |
| 950000912, 951001468 | A recovery went on from a checkpoint that covered lost segments, and put empty ones in their place. The checkpoint was then the only record of their blocks, and the log looked whole. The next loss of the checkpoint took the root, or the earliest blocks, in silence. | The recovery appends what the checkpoint and the index know. It also records each loss, so later recoveries name it too. |
| 951000872, 951002920 | `head` was never synced, so after a power cut no checkpoint was known to be durable. A full disk could not write one again, and so could move nothing. | `head` is synced after each checkpoint. |
| 951000844 | A checkpoint insisted on merging the index, for which the disk had no room. | After a failure it merges nothing, and then twice as much each time. |
| 951000834 | The end of a halt pruned 16 forks in 16 commits of 8 KiB. That pace was for the old store's files. | One write prunes them all. |
| 951002685 | A damaged segment, which stays in the folder, lost another sector. Its second object had zeros there, and replaced a first that had the bytes. The model also did not know whose sector it was. | An unreadable page is taken from the earlier object. |
| 951001770, 950000382 | The model was wrong; see below. | |

Marking the loss alone would have passed the explorer, which excuses any loss that a recovery names. The root would still have gone.
A snapshot of the whole state in the log was rejected on paper: it repeats the entire chain, and a part of one is worse than none.

## Two more guesses, found by reading

- **Where a chain starts.** A recovery let any root begin the chain unless it had seen a loss. A second recovery saw none, and began the chain after the gap. A record now says so.
- **Which copy wrote an object** (bug 435). This was the suspected guess, and it was real, even with a single object. Each label now has a random tag, which the seal before it repeats.
  Chaining the frames' stamps across segments would have needed the stamp in the checkpoint. Using only objects that a later record names would drop the newest moves, whose records are the likeliest to be lost.

One choice remains. If the segment after an object is lost, and the folder has nothing from before it, the recovery takes one copy's history. It never mixes two there, and it names the loss.

## What further searches found

| bug | cause | change |
| --- | --- | --- |
| 436 | After a pause, `ready()` saw a lapse that ended within the same turn. No event came, so it waited for ever. | The wait looks at the state too. |
| 437 | A recovery's seal freed the reserve, and a full disk then had no room for the archiver's record. | The recovery sets that room aside. |
| 438 | Notes and signed slots drew on the reserve while the disk had room. | Every write first tries to leave all of it. |
| 439 | Writes filled the disk before a lagging keeper had covered their segments. | A checkpoint may take the reserve if nothing else can move. One that is larger than what is left of the reserve still needs room made by hand. |
| 441 | A recovery failed if the log ended at an unreadable sector. | It overwrites that sector with the seal. |
| | Filling in made 37 commits during one rest of the archiver. | Commits without sets count towards waking it. |

At `1e09b006`, 5 of 2,400 fresh seeds failed, from 960,000,000 on. After the first fixes 9 of 3,000 did, from 961,000,000 on, and 7 of the same once losers were pruned at once.
With all but the fixes of 440 and 441, 2 of 7,600 failed, from 964,000,000 on, over five successive builds. Those two were bug 441 and [bug 440](../folding.md#what-failed), and neither lost data.
The aim of 20,000 clean seeds on one build is not reached.

## Changes to the explorer's model

The first three were each run on the code that had failed, where their seeds told the same stories and passed.

| the model did not know | now |
| --- | --- |
| that a set can move before its block is complete (951001770) | A block counts as moved if, when it completes, one of its files has left the disk. |
| that a bad sector can be of a block whose record has moved (951002685) | It looks up the sector's owners in the archive too. |
| that a named root replaces a mistaken start, as the guide says (bug 382) | It allows that only for a start that is not final, that damage has brought back, and that the node has refused. |
| that the config's start replaces one that damage has brought back (961000458) | It allows that only before the client's first call. |
| that a page can have sets of a complete block and of an unfinished one (960001066) | Unfinished blocks are excused if the page has bytes that no complete block owns. |
| | Stricter: a loss that an earlier recovery has named excuses nothing. |

## Tests

| was | is |
| --- | --- |
| `a_store_that_is_slow_to_drop_one_loser_is_left_alone_before_the_next` | `the_losers_of_a_root_are_pruned_in_one_write_however_slow_the_disk`, with the same stall |
| `a_recovery_keeps_the_root_of_a_folder_that_was_twice_restored…`, `a_joiner_that_is_recovered_without_the_end…`, `the_untraced_seeds…` | `seeds_that_once_failed_keep_their_promises`, with the same seeds and seed 48. Their stories have shifted, so each cause has a test in the store. |

Seed 48 passed at `1e09b006`, and its one failure was not seen again.
