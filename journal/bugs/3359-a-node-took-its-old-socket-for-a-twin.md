# 3359. A node took its own old socket for a copy of itself

**Found** by an independent test of epochs and keys. A validator lost a slot.

**Cause.** The socket that a node leaves stays open for 4 s. If an epoch brought the node back within that time, it could not bind that port.

**Fix.** It goes back to that socket.

**Test.** `epochs::a_validator_returns_at_once_to_a_port_that_it_has_just_left`.
