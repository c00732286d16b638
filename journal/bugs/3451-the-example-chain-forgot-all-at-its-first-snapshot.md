# 3451. At its first snapshot, the example chain forgot all its history

**Found** by an independent test as a new user. A validator that was down for 3.5 s just then never caught up.

**Cause.** It forgot the blocks before its oldest snapshot. With only one, that is the block which it has just executed.

**Fix.** It forgets only when it has two.

**Tests.** The third of `examples/chain/test/parts.ts`, and `cases/user/3451_…`.
