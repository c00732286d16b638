# What a shred carries, and how a hop is authenticated

**The problem.** A shred must stand alone in 1,452 bytes, a stranger's packet must be dropped before
any signature check, and a node takes some 13,000 packets for each full block. Anything done for one
packet is done 33,000 times a second, and by a large relay ten times that.

**The Merkle root is not sent.** The receiver needs to hash the payload and climb the path anyway, so
the root that it reaches completes the header. That saves 32 bytes, and leaves no way to forget the
comparison: an altered shred simply names a set that nobody signed.

**No cache of Merkle nodes.** The usual way is to keep each set's partial tree, and stop climbing at a
known node. That saves up to 8 of the 28 compressions in a shred, and it makes verifying depend on
state. Climbing all the way makes parsing a pure function of the bytes, so a whole batch from the socket
goes through BLAKE3's SIMD lanes together, and the simulator can pass one parsed shred to 2,000 nodes.
The cache was not built.

**The MAC covers a digest.** Parsing yields one hash that depends on every byte of the shred, so a
relay hashes a shred once and then pays SipHash over 42 bytes for each child. GMAC over the packet would
cost a pass over 1.4 kB for each child, and needs a nonce that never repeats across restarts. The price
is that a junk packet shaped like a shred is hashed before it is refused.

With no nonce, a replayed packet is authentic. Shreds are idempotent, but requests were not, and this
was got wrong twice: a probe dated far ahead silenced all later ones from its sender, and a restart
forgot which requests had been answered. Both are now refused by their dates.

**One header, many signatures.** Ed25519 lets a leader sign one header in many ways. Comparing
signatures would let it split the network into camps that cannot repair from each other, and ignoring them would let a
relay corrupt a signature and get the next, honest, relay blamed. So a shred of a known set is kept, with its signature
replaced by the one that was checked.

**A full set is never the last.** Otherwise a streaming leader would have to hold each set back until it
knew whether more bytes were coming, or the block's id would depend on how the client cut its stream.
A block of a whole number of sets ends in an empty one, which costs 22 shreds.

**Short sets.** As a set gets shorter, its number of recovery shreds falls in a straight line from the full set's to 20.
With 65% of shreds arriving, that keeps the margin between 4.7 and 5.4 standard deviations from 8 data shreds to 128
(computed, not measured), which no constant rate does.
