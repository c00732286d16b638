# 3455. In the example chain, ten seconds of overload fed themselves

**Found** by an independent test as a new user. The RPC engine took gigabytes, and its batches grew beyond the 16 MiB of a message.

**Cause.** Everything that was not final was sent again every 2 s, in one message, and nothing slowed the users.

**Fix.** Only the oldest 4 MB are on their way. Both pools are bounded in bytes, and the engine stops reading its input while 64 MB wait.

**Tests.** The second of `examples/chain/test/parts.ts`, and `cases/user/3455_…`.
