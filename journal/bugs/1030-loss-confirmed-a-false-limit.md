# Loss confirmed a false limit

An independent test of networks found this. Routes grew by 20 ms and began to lose 15%, and leaders refused 37 of 60 blocks.

**Cause.** The longer round trip counted as a queue for 30 s. No loss is measured through a queue, so waves stayed too thin, and their shortfall confirmed each lower limit.

**Fix.** A queue stands only while its link is busy. So a delay that stays level is the route's if traffic falls to three quarters of what got through meanwhile, or if it does no harm for a second
and the node is not near a known limit. The node then takes back the limit, and measures queues from the new round trips.

**Also tried.** Going by received traffic alone left a steady leader stuck, since it receives next to nothing. What it sends now counts by the share of its probes that are answered.
A slow lap ends a level stretch. On a busy machine that left one real run in three with two refusals.

**Tests.** `longer_routes_that_begin_to_lose_packets_make_no_leader_refuse_a_block`, and `network/loss_confirms_a_false_limit.py`. Nine simulated runs had 11 to 14 refusals of 30 before, and none after.

**Cost.** A link that shrinks twice without its queue draining can be taken for a longer route, until that queue drains. [Bug 1150](1150-a-false-limit-lasts-a-second-or-two.md) is left.
