# 1112. A replay skipped the roots before the node's start in silence

**Seen** by the explorer, whose model was then taught to excuse it (bug 754). A lost segment had moved the start past a subscriber's root.

**Cause.** A replay began at the start, whatever the subscriber had asked for.

**Fix.** It begins with `OUT_OF_RANGE` (`Error::BeforeStart`) if the start's parent is after the subscriber's root. Slot 0, an empty tip and `Node::rooted_chain` still ask for whatever the node has.

**Tests.** `a_subscriber_is_told_if_the_nodes_start_leaves_a_gap_after_its_root`, which fails without the fix.

**Cost.** A program that subscribed from any other slot before a late joiner's start must now ask for slot 0.
