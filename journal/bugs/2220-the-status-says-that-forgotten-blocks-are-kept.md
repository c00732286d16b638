# Bug 2220: the status of a node that has forgotten says that it keeps every rooted block

- **Found by** reading its output, in [the attempt to break forgetting](../breaking-forgetting-and-messages.md).
- **Seen:** After `kestrel forget`, the line `disk` of `kestrel status` still ended with "it keeps every rooted block". An operator who looks for a node with the whole chain, before forgetting elsewhere, would be misled.
- **Cause:** The command printed that for any node without an archive, and so for a late joiner too.
- **Fix:** If any lane has a start, it says "it keeps the rooted blocks from its start on".
- **Test:** `a_node_that_may_forget_gives_its_space_back_and_survives_a_kill_and_a_recovery`.
