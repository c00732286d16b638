# 729. With stripes, a leader's burst could exceed a carrier's link

## How it showed

The guide to stripes listed it as a limit: among 2,000 members, one leader could have each carrier of a stripe sent 17 MB at once.

## Cause

In a large cluster a head's burst is under two shreds. It is rounded up to two, a budget admits one more than its burst, and a lap has a claim of its own. With second copies, that is seven packets from every head, for each stripe.

## Fix

The budgets admit what they did. Behind them a gate (`stripes/gate.rs`) lets a head send any one carrier only its share of each 150 ms, over all that carrier's stripes. It leaves out second copies first, and holds the rest for up to 300 ms.
So that one leader cannot hold up the others, each leader's first packet passes until twice the share is used.

## Failed try

Admitting only what fits the burst lowered the test's figure from 378 to 270 kB, where 187 are allowed. That is no fix, and it takes room from honest leaders, whose heads are drawn unevenly. It was undone.

## Tests

`a_leader_that_gives_every_head_one_stripe_cannot_exceed_its_carriers_burst` fails without the gate. It has 40 members on 20 Mbit/s, where a head has the same share of a link as among 2,000 on 1 Gbit/s.
At first it still failed with `NET_SEED` 1 to 4, at up to 200 kB: the gate released the next burst in the period's last instant, and no longer does.
The gate's own tests cover neighbouring stripes, laps and several leaders.

## Cost

Leaders that act together can now hold up another's shred at a head, where they could fill the carriers' links before.
In one simulated run of `sixteen-lanes` (2,000 members, 12 slots, a twentieth dead), the waits at p50, p99 and p99.9 went from 61, 184 and 241 ms to 61, 184 and 246.
