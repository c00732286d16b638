# Bug 3302: forgetting before an early slot deleted later blocks

- **Found by** an independent test of the operator's tools.
- **Seen:** A lane lagged during `ForgetBefore(N)`, and then rooted 60 blocks. `ForgetBefore(1)` deleted them.
- **Cause:** Every write used the highest slot that any call of the process had named, and the store applied that to each lane's present root. A call that had failed was carried along in the same way.
- **Fix:** A write stands only for the calls that waited for it. A later success no longer makes a failed call count as done.
- **Test:** `a_call_to_forget_deletes_nothing_that_only_an_earlier_call_has_named`.
