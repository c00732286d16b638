# 1304. New transport keys leave a laggard deaf (open)

**Seen** on real processes, by an independent test of the core. Slots follow consensus, and an epoch replaces the transport keys of a validator's three peers.
The validator has that epoch, but is cut off for about a second as it begins. It heard no vote in the next 27 s, while it said that it was ready and gave no warning.
Its engine, whose only network is Kestrel, stayed in view 7 as the others reached 149.

**Cause.** A node takes datagrams only under the transport keys of its running epoch (`Cluster::with_transport_keys_at` in `crates/link/src/cluster/mod.rs`).
That changes when its engine opens a slot of the next epoch, which waits for the votes. This is [bug 1032](1032-a-late-mover-stayed-deaf.md) with keys in place of a port.

**Fix.** None was built. Two were reasoned through.

- A node that hears nobody could put the next epoch's keys in force. But idle transports hear nobody either, and would then drop the votes of peers that still have the old keys.
- It could take a member's next key once a datagram is authentic under that. This needs a second pair key for such members, in the flood filter too, and a way back for a peer that was restarted too early.

**Test.** `just bugs -k 1304` is expected to fail.
