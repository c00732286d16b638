# Bug 1102: a blocked name was never looked up again

- **Found by** a review of the fix of bug 724.
- **Seen:** In a test, a name that resolved to 0.0.0.0, as filtering resolvers have it, kept that address.
- **Cause:** Any single result counted as an address.
- **Fix:** One that is no single host's counts as a failure, so the name is tried again.
- **Test:** `a_name_that_stands_for_no_single_host_is_looked_up_again`, seen to fail without the fix.
- **Cost:** None.
