# Bug 743: a small limit was not kept

- **Found by:** CI, and then a review of the known issues.
- **How it showed:** A node held 27.6 MB under a limit of 8.
- **Cause:** The root and the forks could stay up to four of the largest blocks, whatever the limit.
- **Fix:** They stay only as far as the limit allows.
- **Test:** `the_root_and_a_few_forks_stay_local_as_far_as_a_small_limit_allows`, which replaces a test that demanded the bug, and `record/known_743_small_limit_is_not_kept.py`.
- **Cost:** Under such a limit, recent blocks are read from the archive.
