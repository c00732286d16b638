# 933. A node was ready without a displaced root

**Seen** on real processes at `f09f8360`, by an independent test of the core. After 256 wrong roots, the right one was named with `last`. The node was ready before it had that root.

**Cause.** The right root was displaced from the waiting ones, and stayed so when those were taken back. Readiness looks only at the waiting ones.

**Fix.** A refused root's place goes to the latest displaced one.

**Tests.** `a_node_is_behind_the_last_root_although_hundreds_of_wrong_ones_had_displaced_it`, and `just bugs -k 933`.

**Cost.** None is known.
