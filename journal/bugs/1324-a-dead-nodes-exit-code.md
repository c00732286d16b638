# 1324. A dead node's exit code (open)

**Seen** on real processes, by an independent test of the clients. `kestrel set-root` and `kestrel get --wait` exited with 1 when their node was killed. The guide gives 1 for a refusal, and 2 if no node answers.

**Cause.** Only a failed first connection and the command's own deadline ([bug 869](869-a-silent-nodes-exit-code.md)) are marked as no answer. A connection that breaks is not.

**Fix.** None has been tried yet.

**Test.** `just bugs -k 1324` is expected to fail.
