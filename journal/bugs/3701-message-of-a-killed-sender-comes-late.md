# 3701. A message of a killed sender can come after a later one (open)

**Found by** an independent test of the fixes of messages, at `e2cb1930`. The last release has it too.

**How it shows.** A sender is killed and is back within a second, while the receiver is slowly reading a long body that it has in memory. That message, whose call has failed, comes after the restarted sender's first one.

**Cause.** Only the sender's memory holds the order of unfinished calls. The receiver takes the dead process's connection for open until a keep-alive draws a reset.

**Why it is open.** Two small fixes were considered and not built: closing a peer's older connection with the same claim, and dropping a body that a newer connection has overtaken.
A live sender also has two connections with one claim when its route changes, as at a join, so both would fail sound calls. A receiver must tell the two cases apart, by a number of the process in the handshake or by a round trip on the older connection.

**Tests.** Its script is in `tests/bugs/scripts.txt`.
