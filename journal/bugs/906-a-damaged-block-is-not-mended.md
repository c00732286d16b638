# 906. A damaged block is not mended (open)

**Seen** by repeating `a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again`, 20 at a time on four cores. One run of 400 had not ended after 10 s.
In an earlier such run, with the fix that was tried for bug 743, the damaged block stayed unreadable. `f09f8360` was not tried.

**Cause.** Not traced.

**Test.** That one, which is not marked, since it nearly always passes.
