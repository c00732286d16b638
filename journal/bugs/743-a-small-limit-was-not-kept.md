# Bug 743: a small limit was not kept

- **Found by:** CI, and then a review of the known issues.
- **How it showed:** A node held 27.6 MB under a limit of 8.
- **Cause:** The root and the forks could stay up to four of the largest blocks, whatever the limit.
- **Fix:** They stay only as far as the limit allows.
- **Test:** `the_root_and_a_few_forks_stay_local_as_far_as_a_small_limit_allows` and `record/known_743_small_limit_is_not_kept.py`.
- **Cost:** Under such a limit, the root and the forks may have to be read from the archive.

## Earlier tries

The same change was undone twice, because `a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again` hung: in 3 runs of 190, and on one core in 10 of 145.
That test also hangs without the change. It waited for exactly four blocks to have moved, and each mended copy counts as another.
This time it passed 38 runs of 38, five at a time on one core.
