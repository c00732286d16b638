# 1304. New transport keys leave a laggard deaf

**Seen** on real processes, by an independent test of the core. Slots follow consensus, and an epoch replaces the transport keys of a validator's three peers.
The validator has that epoch, but is cut off for about a second as it begins. It heard no vote in the next 27 s, while it said that it was ready and gave no warning.
Its engine, whose only network is Kestrel, stayed in view 7 as the others reached 149.

**Cause.** A node takes datagrams only under the transport keys of its running epoch (`Cluster::with_transport_keys_at` in `crates/link/src/cluster/mod.rs`).
That changes when its engine opens a slot of the next epoch, which waits for the votes. This is [bug 1032](1032-a-late-mover-stayed-deaf.md) with keys in place of a port.

**Fix.** Rule M7, in `crates/link/src/moves/search.rs`. A node that has opened no slot for 2 s challenges each member that a later epoch lists otherwise. If the member does not answer as the running epoch lists it,
the node also challenges it under the later keys and addresses. An entry that answers five times, while the listed one does not, is put in force. One answer of the listed entry ends that, so a peer that was restarted too early can go back.
Each member still has one key in force, so the flood filter is unchanged. A key that the running epoch has replaced is never tried.

Putting the next keys in force whenever a node hears nobody was rejected: idle transports hear nobody either.

**Cost.** The laggard is deaf for about 5 s. During a stall a node challenges up to 64 such members every 500 ms, or every round if that is longer. So if hundreds change at once, finding them all takes minutes.
Only a member's next four entries are tried. In a flood, the answers under a later key yield as a stranger's greetings do.

**Tests.** `just bugs -k 1304` showed the bug before the fix, and passes. So do `a_laggard_exchanges_votes_with_peers_that_have_the_keys_and_addresses_of_a_later_epoch` and the two tests after it.
