# Bug 743: a small limit is not kept (open)

- **Found by:** CI, and then a review of the known issues.
- **How it showed:** A node held 27.6 MB under a limit of 8.
- **Cause:** The root and the forks can stay up to four of the largest blocks, whatever the limit.
- **Failed try:** They stayed only as far as the limit allowed. `a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again` then hung in 3 runs of 190.
  In one, the root's block had moved too. The change was undone.
- **Second try:** With the same change that test passed 495 runs of 495, five at a time. Five at a time on one core, it had not ended after a minute in 10 of 145. That was not traced, so the change stays out.
- **Tests:** `the_root_and_a_few_forks_stay_local_whatever_the_limit` covers what the store does now. `the_root_and_a_few_forks_stay_local_as_far_as_a_small_limit_allows` and `record/known_743_small_limit_is_not_kept.py` are expected to fail.
