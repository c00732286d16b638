# 3104. A validator whose packets left from another address got no message

**Found by** an independent test on real networks, at `c58a1831`.

**How it showed.** A validator was listed at a forwarder that keeps no state. It got blocks and votes, and could send messages. Each message to it failed after 10 s.

**Cause.** Quinn's client drops every datagram that does not come from the address which it has dialled.

**Fix.** A reply in the handshake carries an id that only the peer has been told, and so shows the peer's source (`messages/src/targets.rs`). Quinn then gets each datagram from there twice: as it came, and as if from the dialled address.
A dialled connection drops the first by its source, and an accepted one drops the second by its packet number. Only the caller needs the fix.

**Not used.** Rewriting the source without a copy would let a hostile peer that forges a third party's address divert that party's connections. Routing by id does not work, since quinn does not tell its generator whose the later ids are.

**Tests.** `a_validator_whose_datagrams_come_from_another_address_is_called_also_after_a_crash`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Such a peer's datagrams are handled twice. If its source changes, the open connection fails after 10 s, and the next call learns the new one.
