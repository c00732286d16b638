# 3452. A validator of the example chain could not rejoin from a snapshot

**Found** by an independent test as a new user.

**Cause.** The engine named its own last final block as the root, although the snapshot was later, and the node refused that for ever. Only an RPC engine called `StartFrom`.

**Fix.** It names the later of the two, and calls `StartFrom` whenever the node has no root and the engine has a snapshot. The example's README has the steps.

**Tests.** The last of `examples/chain/test/parts.ts`, and `cases/user/3452_…`.
