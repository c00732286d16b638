# 729. With stripes, a leader's burst can exceed a carrier's link (open)

## Cause

In a large cluster a head's burst is under two shreds. It is rounded up to two, a budget admits one more than its burst, and a lap has a claim of its own. With second copies, that is seven packets from every head.

## Failed try

Admitting only what fits the burst lowered the test's figure from 378 to 270 kB, where 187 are allowed. That is no fix, and it takes room from honest leaders, whose heads are drawn unevenly. It was undone.

Left to try: have a head hold what is beyond its true burst until its budget has drained. That needs runs among thousands of members, to see what it delays.

## Tests

`a_leader_that_gives_every_head_one_stripe_cannot_exceed_its_carriers_burst` is expected to fail. It has 40 members on 20 Mbit/s, where a head has the same share of a link as among 2,000 on 1 Gbit/s.
