# Relays that are slow, lazy or lying

*[The control loop](control-loop.md) supersedes this page, many of whose rules are no longer in the code.*

## The problem

In the first version a relay that answered probes kept its duty whatever it did. With slow relays among the richest, 13 of 15
blocks were late. With a third of the stake withholding, 21 of 30 were. A leader could also fill links during the next
leader's slot, or give its block to the next leader alone, after which nobody could connect that leader's block for 6 to 7 s.
[Attackers](attackers.md) tells how the attacks below were made as strong as we could make them.

## Noticing

Trees are deterministic, so after each slot a node can work out who owed it each shred. It compares each head and relay with
the others of that slot, so that its own lossy link makes nobody a suspect. A shred that came late or garbled counts as not
delivered. The node lists its suspects in the report that it gives to each coming leader.

At first one bad slot could make a suspect. A leader could then frame honest relays by leaving out their shreds: one such slot
caused 21,806 suspicions among 300 nodes. Now one slot counts for at most 4 shreds, so it takes three bad slots in a row to
spoil a good record. At first only relays were scored, too, and withholders remained heads. The two roles now have separate
scores.

## Deciding

**The design that lost** (commit `987b877`) let each zone vote on its own relays, since only its members see them work, and
moved a member that was still poorly served to another zone by itself. It survived liars who told the truth about where they
were. It did not survive liars who claimed places in the zones that they could outvote. They voted the honest relays out, and
their victims received too little to score anybody. The worst block was on time at 67% of the nodes, and later blocks were no
better.

**The design that won** (commit `a3aa220`) treats a zone as a convenience that can be withdrawn.

- A zone's vote decides only the first wave's duty in that zone.
- A zone in which over 15% are poorly served is merged into the largest. If that one is poorly served too, there
  is one world-wide zone. There the liars are a minority, and everyone sees them fail.
- *Demotion*, which also removes a validator from half of the later waves and silences its reports, takes the reports of half of
  all stake, or of 35% together with a zone's vote. A third of the stake cannot do it.
- No vote removes more than half of the duty, so nobody's share more than doubles by framing others.
- Later waves alternate between heads drawn by stake and heads drawn equally from all keys, so that neither much stake in few
  keys nor many keys with little stake controls them all.

The price is that liars who complain can switch zones off, which about doubles the median wait.

## Cheap keys

`sybils` has 200 lying keys with a twentieth of the stake. On one seed of the first four, a block was on time at only 94% of the nodes.

Our first guess was their claimed links, which were believed up to twice the median by stake, and so doubled their duty. A link
is now believed only as far as a third of the stake declares one as fast. That seed's worst block rose to 98%, but now the
blocks stayed slow to the end of the run, at about 800 ms.

The real cause was that complaints were counted by stake. The liars chose the poorest validators as their victims, whose weight
never reached 15% of a zone. Complaints now count by number as well.

A third seed then had a block on time at 97%. A tenth of the nodes had been starved, which was too few to count as a wide failure,
so they waited out the pauses between the later waves. A node that has acknowledged nothing will need every wave, so the pauses
are now dropped when one node in 100 is in that state. That did **not** mend this seed (206), whose block is still on time at only
97%. The zones had returned for one slot, before the liars were demoted. Keeping zones merged for longer is the next thing to try.

## While an attack lasts

The first wave's rate follows the median report, and a minority of victims does not move a median. So once over 2% of the
validators have been moved out of failing zones, a leader sends every shred.

We had expected zones to be safe again once the liars were demoted. But a small liar relays too little to be found out soon, and
those that were left captured small zones again. With a third of the stake withholding, blocks had a p99 of 143 to 224 ms while
there was one zone, and 424 to 768 ms after the zones returned. So there is now one zone for as long as over a tenth of the
weight is demoted. A few lazy validators stay well below that, and cost the others nothing.

## A leader's neighbours

**Jamming.** No relay can see how fast a slot reaches a leaf, but each knows its share of that leaf's shreds, and holds itself
to that share of the rate. The attack on this was to sign a different map for every head, in which that head has all the duty.
The next block was then on time at 85% of the nodes. So outside the time in which an honest first wave can be under way, a
relay believes no more than twice the duty that its stake or its key would give it. A slot that has not begun no longer has
the running slot's priority, and a shred waits in a relay's queue for 300 ms, not 700, so a jam ends soon after its slot.

**Hoarding.** If one node in 50 acknowledges a block and says that it lacks the same ancestor, the leader sends that ancestor
down trees, as one more wave. Repair cannot do this well, because 2,000 nodes would all be asking the one peer that has the block.
