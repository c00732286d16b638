# A tree for every shred, without a shuffle for every shred

**The problem.** Agave and Firedancer make a weighted shuffle of the validators for each shred, which
is most of their CPU: 1,850 and 217 ms for an 8 MB block.

**The choice** is systematic sampling: shuffle once a slot, lay the relay chances end to end, and let
one offset pick all 200 relays. A node needs two comparisons to learn that a shred is no duty of its.
Offsets step by irrational fractions from one index to the next, so a node's shreds are spread evenly
over each set, and its link sees no bursts.

Leaves are not permuted for each shred either, only rotated: each relay serves a run of neighbours.
Neighbours then tend to lose the same shreds, but each node's own parents are still independent of who is dead,
which is all that the code needs.

**What went wrong.** With a whole-number rotation, relay `j` always had the same run length, rounded
up or down, and a node is nearly always the same `j`. A test of measured load against duty found one node
11% off, and with 300 validators it would have been a factor of two. A fractional phase fixed it.

**Always three layers.** A fanout below the square root of the number of validators is raised to it.
A fourth layer would cost another ocean crossing and another 15% of loss.

**Caps that no view can lift.** The first idea was to loosen the caps whenever the nodes that are up
could not carry the duty. A leader could then overload a victim by marking every other validator as down. Instead, duty
that does not fit stays with those marked down, and a test tries to overload one node with three kinds of view.

**What the caps do to stake.** In `promise.toml` a 1 Gbit/s node may send 1.3 copies of the stream, and
no node may be more than one of a shred's relays, so duty moves from large stakes to small ones. An
attacker who splits its stake over many small validators gains by that. `kestrel plan` says how much for
a given validator file, and [`trade-offs.md`](trade-offs.md) has what the caps cost and save.
