# 3040. One flood filled the queue that all validators' messages share (reduced)

**Found by** a reading of the threat model, at `c58a1831`. It was not shown on real processes.

**Cause.** A class had one queue of datagrams, and the source address alone chose the class. The cheapest flood is one of handshakes' first datagrams, which anyone can make and which cost the most.

**Fix.** An address may hold twice the places that are still free, so floods from a few leave places for all others (`messages/src/lines.rs`). Datagrams without an id that this node has issued have 1,024 places of their own, and take none of a connection's.
Followers' datagrams get one read in eight. The queue keeps its order, since quinn drops data that overtakes a handshake.

**Tests.** `a_flood_from_a_few_members_addresses_leaves_places_for_the_others`, `forged_handshakes_from_all_addresses_take_no_place_of_a_connection`, and `guests_are_read_beside_a_flood_and_places_come_back`.

**Cost.** One hash and four atomic operations for each datagram, on the thread that reads the socket.

**What is left.** A stranger is told a valid id in any handshake. With that it can crowd out the validators whose addresses it forges, if it sends faster than the messenger's thread drops. Without one, it can delay their new connections.
The marked test is `a_forger_that_has_been_told_an_id_leaves_a_place_for_the_member_whose_address_it_uses`.

**Fix to try.** Wrap quinn's packet keys, which see the id of each datagram that a connection has authenticated, and queue by the peer whose id that is. Quinn's generator of ids is not told for which connection it works.
