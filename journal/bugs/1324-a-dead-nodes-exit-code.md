# 1324. A dead node's exit code

**Seen** on real processes, by an independent test of the clients. `kestrel set-root` and `kestrel get --wait` exited with 1 when their node was killed. The guide gives 1 for a refusal, and 2 if no node answers.

**Cause.** Only a failed first connection and the command's own deadline ([bug 869](869-a-silent-nodes-exit-code.md)) are marked as no answer. A connection that breaks is not.

**Fix.** A node's own answer has no source, and every failure of the connection has one. That one rule replaces the list of sources, and costs nothing.

**Test.** `a_command_whose_node_dies_under_it_does_not_say_that_the_node_refused`, and `just bugs -k 1324`, which fails without the fix.
