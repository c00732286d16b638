# Bug 757: some tests fail by chance (open)

- **Found by:** a review of the documents, the journal and the tests.
- **How it shows:** `smaller_than_the_chain[clock]` and `a_kept_devnet` have failed on a loaded machine. With other seeds, `the_rate_rises_within_a_second` failed 2 runs of 21, and `the_capacity_is_called_measured` 1 of 16.
- **Cause:** They depend on the free processor time, or on the seed. See the races in [the audit](../races-in-the-audit.md) and in [the Rust tests](../races-in-the-rust-tests.md).
- **Fix:** None was tried since the review.
- **Test:** Those tests, which are not marked.
