# 3701. A message of a killed sender could come after a later one

**Found by** an independent test of the fixes of messages, at `e2cb1930`. `c58a1831` has it too.

**How it showed.** A sender is killed and is back within a second, while the receiver is slowly reading a long body that it has in memory. That message, whose call has failed, came after the restarted sender's first one.

**Cause.** Only the sender's memory held the order of unfinished calls. The receiver took the dead process's connection for open until a keep-alive drew a reset.

**Fix.** Each process draws a number, and puts it in the connection id with which it begins a handshake (`messages/src/process.rs`). When a peer's new process has proved its key, the receiver closes the connections of the
earlier one, which drops their unfinished bodies. "Earlier" goes by when a handshake was first heard, so it needs no clock of the peer's. A live sender's two connections have one number, and both stay.

Quinn gives the server that id even after a retry, and the client checks it in the handshake. Earlier releases ignore it, so the order holds only if the receiver and one of the sender's two processes have this fix.

**Tests.** `a_message_of_a_crashed_sender_never_comes_after_one_of_its_successor`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Two live processes that send under one key now end each other's connections.

**Not used.** Closing any older connection with the same claim would fail sound calls at a join. A round trip on the older connection takes 10 s if the sender is back at another address.
