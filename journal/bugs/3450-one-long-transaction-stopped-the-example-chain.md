# 3450. One transaction of 1 MB stopped all later ones in the example chain

**Found** by an independent test as a new user.

**Cause.** `choose` took a transaction's size from the block's room even if it did not fit, so all later ones were left out too. The long one never became final, and so never left the pool.

**Fix.** A transaction that fits no block is refused, from a user and from a peer. Only what is chosen takes room.

**Tests.** The first of `examples/chain/test/parts.ts`, and `cases/user/3450_…`.
