# Bug 743: a small limit is not kept (open)

- **Found by:** CI, and then a review of the known issues.
- **How it showed:** A node held 27.6 MB under a limit of 8.
- **Cause:** The root and the forks can stay up to four of the largest blocks, whatever the limit.
- **Failed try:** They stayed only as far as the limit allowed. `a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again` then hung in 3 runs of 190.
  In one, the root's block had moved too. The change was undone. A rarer hang is left without it: [bug 906](906-a-damaged-block-is-not-mended.md).
- **Tests:** `the_root_and_a_few_forks_stay_local_as_far_as_a_small_limit_allows` and `record/known_743_small_limit_is_not_kept.py` are expected to fail.
