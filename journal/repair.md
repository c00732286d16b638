# Repair as one walk backwards

**The problem.** Repair has many jobs: a gap in a recent block, a lost tail, a block never heard of, an
unknown parent, one version of an equivocated slot, a damaged block, and hours of history. A mechanism for
each would be most of the protocol.

**The choice.** Every set names the one before it, across blocks too, so all of them are one walk backwards
from a known id. The only question that is not by id is "give me any shred of this slot's last set", which
yields one. Since each answer is checked against an id known beforehand, headers can travel unsigned, 16 to
a datagram, and a liar costs only time. A walk runs on into the parent without waiting for the child, so
catching up is not one round trip for each block.

All answers are read from the store, on a thread of their own. Serving from memory as well would be quicker
for fresh sets, but would be a second path, and would hold 16 MB for each live block.

**When to start.** A block that uses one requested packet is not on time, and a resend under a new view can
come 900 ms after the slot. So repair starts then. The cost is that an unlucky node waits a second for a
block that it could have had in half of one; `repair_delay_ms` is a setting.

**What failed.**

- At 30% loss, on a node that the trees never reached, 8 of 400 repairs took over 3 s (median 2.0 s). A
  request to three peers waited for the slowest, which was usually one that had never answered. Waiting for
  the quickest, asking two after a timeout, and learning peers' round trips sooner gave a median of 1.8 s
  and a worst of 2.37 s in 300.
- A node that had just started waited for the trees of the newest slot, which had passed it by, and that
  held up the whole walk behind it. Catching up 9 MB took 1.09 s; now it takes under 0.6.
- Drawing peers at random is a poor way to find the only holder of a block among 60: a test that needed
  it within 20 s passed or failed with the random stream. After six refusals, peers are now asked in turn.
- Random scenarios found two more: answers that came after their timeout were thrown away, so a far peer could
  never help, and a holder that had been found was searched for afresh for each set.
