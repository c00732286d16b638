# Repair as one walk backwards

**The problem.** Repair has many jobs: a gap in a recent block, a lost tail, a block never heard of, an
unknown parent, one version of an equivocated slot, a damaged block, and hours of history. A mechanism for
each would be most of the protocol.

**The choice.** Every set names the one before it, across blocks too, so all of them are one walk backwards
from a known id. The only question that is not by id is "give me any shred of this slot's last set", which
yields one. Since each answer is checked against an id known beforehand, headers can travel unsigned, 16 to
a datagram, and a liar costs only time. A walk continues into the parent block without waiting for the child block to
complete, so catching up is not one round trip for each block.

Whole sets are read from the store, on a thread of their own. Keeping them in memory as well would be quicker
for fresh sets, but would hold 16 MB for each live block.

**When to start.** A block that uses one requested packet is not on time, and a resend under a new view can
come 900 ms after the slot. So repair starts then. The cost is that an unlucky node waits a second for a
block that it could have had in half of one; `repair_delay_ms` is a setting.

**What failed.**

- At 30% loss, on a node that the trees never reached, 8 of 400 repairs took over 3 s (median 2.0 s). A
  request to three peers waited for the slowest, which was usually one that had never answered. Waiting for
  the quickest, asking two after a timeout, and learning peers' round trips sooner gave a median of 1.8 s
  and a worst of 2.37 s in 300.
- A node that had just started waited for the newest slot's broadcast, which had ended before it started, and that held
  up the repair of all earlier blocks. Catching up 9 MB took 1.09 s; now it takes under 0.6.
- Drawing peers at random is a poor way to find the only holder of a block among 60: a test that needed
  it within 20 s passed or failed with the random stream. After six refusals, peers are now asked in turn.
- Random scenarios found two more: answers that came after their timeout were thrown away, so a far peer could
  never help, and a holder that had been found was searched for afresh for each set.

## When the trees fail for everyone

At 30% loss, a shred that the leader sends once reaches a relay 49% of the time, and half are needed. A block given all at
once to a 1 Gbit/s link leaves no room for some second copies, so a set can leave *every* node a little short. Repair then
took 3 to 8 s. Only whole sets were served, so the leader was the one source, and all other requests were refused. Yet the
nodes had plenty between them. **A node now answers with the shreds that it has of a set that it has not finished.**

That failure is rare on present code: it struck 2 of some 130 blocks at 200 to 600 nodes. To have it every time, these runs
have `second_copy = false`, with 8 MB bursts, 1 Gbit/s and a tenth down. Figures are the mean, and the worst, of the p99 after
the last byte, in ms, over the blocks that needed repair. Repair starts at 1,300.

| | 100 nodes, 36% loss, 14 seeds | 600 nodes, 30% loss, 6 seeds |
| --- | --- | --- |
| before | 3,409; 4,343 | 8,493; 9,475 |
| ask two peers at a time once refused; dropped | 3,185; 4,135 | 7,991; 8,890 |
| **share unfinished sets** | 1,933; 1,982 | 1,979; 2,017 |

## Tests that passed by luck

`NET_SEED=N` gives the protocol's tests other random streams. Two repair tests failed on about one seed in six.

- *The one holder among 60.* All searches shared one position in the list of peers to ask, so each search skipped some
  peers; half of each search went to a dead leader; and a holder that refused once, being busy with the first burst, was
  forgotten and had to be found again for each set. Now each search has its own position, the leader is at most one of
  the peers that a request goes to, and a peer that has supplied data is preferred for a second.
- *Imaginary tips.* A set that nobody has was asked for whole, again and again, and each request used up 15 ms of the
  node's allowed repair rate. After two refusals or failed tries the node now only samples it, by asking for a small
  part. Sampling sets of which something *had* come was tried too, and made the first column above a quarter slower.

The first form of this also asked the leader a third as often, and explore's seed 114866 failed: the only holder of a rooted
version died 4.25 s after sending it. Over 40 seeds of that scenario (30% loss, 300 ms round trips), the first other node had
it after 4.2 s on average before, 4.6 s with that form, and 3.9 s now. So that seed is still a race. Both tests pass on 100
seeds of 100.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **T2.** A node starts repair only once the trees are unlikely to deliver, and asks for little more than it lacks. It does not wait if the slot has a proof, or if
  it needs a block that the trees can no longer bring. While it catches up, it keeps half of repair's pace for live blocks.
  If slots follow consensus and the process has opened no earlier one, nor any over 4 s ago, it asks for the tail of an awaited block that is not final, and fetches the block as soon as a peer gives that.
  It does not wait for the trees of a named block up to the first tip that a peer tells this process.

| what | value |
| --- | --- |
| Repair is asked for at | half of the link, up to 1 Gbit/s. Catching up goes faster on faster links, while answers show no queue or loss. |
| Repair is served at | a quarter of the link, and at most 800 Mbit/s for recent blocks |
| A node polls its peers with `AskStatus` | twice a second |
| A new proof is pushed to | 24 random peers, and 12 that are drawn by stake |
| Proofs of old or unopened slots are adopted at | 10 a second, and 40 in a burst |
| Versions of a slot that are fetched | 4, and any more that the client or a held block needs |
| Blocks that are asked for at once, while others wait their turn | 1,024 awaited ones, and 64 parents of held blocks |
