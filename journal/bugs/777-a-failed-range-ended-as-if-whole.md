# Bug 777: a failed range ended as if whole

- **Found by** an independent test of the clients.
- **Seen:** After an error, the Rust client's `BlockRange` gave `Ok(None)`, with 3 blocks of 10.
- **Cause:** tonic's stream gives its error once, and then ends.
- **Fix:** The range keeps its error and gives it again. The other streams take any early end for an error already.
- **Test:** `a_range_that_has_failed_never_ends_as_if_it_were_whole`
