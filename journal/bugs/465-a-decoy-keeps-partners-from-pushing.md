# 465. A node that holds another version of a parent is pushed none of the right one (open)

**Cause.** A status names no version, so the node's partners take the slot for done. A node also takes a second version's sets only while it is fetching them.

**Tried.** Only faster repair: [bug 747](747-a-hoarded-parent-spreads-slowly.md) has the figures. Naming versions in a status would change the wire format, and pushes alone do not meet 1 s either.

**Test.** `nodes_that_hold_another_version_of_the_parent_need_no_repair` is expected to fail.
