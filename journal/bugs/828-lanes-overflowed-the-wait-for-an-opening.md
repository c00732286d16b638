# Lanes overflowed the wait for an opening

An independent test of the wire found this. With openings 350 ms late, up to 12% of completions were late.

**Cause.** The buffer had room for one lane.

**Fix.** It has room for every lane's largest block, up to 80,000 packets.

**Test.** `full_blocks_of_every_lane_wait_for_a_late_opening`.

**Cost.** With lanes, a member can make a node hold about 128 MB there.
