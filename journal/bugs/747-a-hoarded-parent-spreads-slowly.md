# 747. A block that only the next leader was given spreads slowly (open)

**Seen** in an independent review of the promises.

**Cause.** The block spreads from partner to partner. Its holder divides half of its link among its wards, so each set is whole at a second node only late, and repair begins only after about 1 s.

**Tried.** Repair now asks the child's leader ([bug 1113](1113-repair-overlooks-the-childs-leader.md)). These are the times until the last of 30 nodes has connected the child, from one run each in virtual time.

| parent | one way | before | after |
| --- | --- | --- | --- |
| 8 MB | 80 ms | over 10 s | 3.0 s |
| 8 MB, and the others hold another version | 80 ms | 3.5 s | 3.3 s |
| 2 MB, likewise | 80 ms | 2.6 s | 1.8 s |
| 2 MB, likewise | 20 ms | 1.06 s | 0.95 s |

Left to try: have the child's leader send the parent through the trees, as [the ancestor wave](../recovery.md#the-ancestor-wave) did.

**Test.** `the_child_of_a_full_block_that_only_its_leader_was_given_is_connected_within_a_second` is expected to fail.
