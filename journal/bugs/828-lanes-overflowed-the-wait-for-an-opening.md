# Lanes overflowed the wait for an opening

An independent test of the wire found this. With openings 350 ms late, up to 12% of completions were late.

**Cause.** The buffer had room for one lane. And at the opening all lanes drew on a head's budget at once, so the last lanes' first waves were refused, when their laps were already spent.

**Fix.** It has room for every lane's largest block, up to 80,000 packets. That alone left 29 of 1,504 completions late.
For 100 ms after an opening, each leader's first wave may now take half of a head's burst, up to three bursts in all. Three runs of `wire/lanes_overflow_unopened.py` then had none late.

**Test.** `full_blocks_of_every_lane_wait_for_a_late_opening`, and `heads_relay_the_first_waves_of_every_lane_after_a_late_opening`, which failed before.

**Cost.** With lanes, a member can make a node hold about 128 MB there. Several leaders together can draw three times the burst from a head.
Leaders still take an unopened head's silence for loss, and send needless laps.

**On a busy machine** the script fails for lack of processor time. At a load of 40 on 23 cores, none of 1,512 completions was late. At 120, 13 of 1,464 were, and the nodes' sockets dropped 197,000 packets.
With no delay of the openings, at the same time, 28 of 1,536 were late, with 86,000 drops. The late openings cost 139,000 shreds in laps, against 48,000.
