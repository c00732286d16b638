# 3101. A slewed clock passed for a full link

**Found** by an independent test of faults from the field. A leader's clock was slewed at chrony's default limit for 4 s. It was told 1 MB/s of 74, and filled 28 slots of 50.

**Cause.** A delay is a difference of two machines' clocks. It rose by 83 ms a second one way and fell as much the other way, and nothing compared the two.

**Fix.** Each receipt gives the lag both ways, and their sum is a round trip by one clock. A delay counts only as far as that has risen too.
Most peers that send shreds send no receipts. So the median of what the receipts show for the way back is taken off the median delay of the way in.

**Why not cap the delay by the median round trip?** A peer whose receipts begin behind a queue has a round trip that never rises, and would hide that queue. Measured as a drift, such a peer shows none, and so changes nothing.
A drift of under 12.5 ms is ignored, since jitter makes the two least at different times.

**Test.** `a_slewed_clock_is_no_limit_and_hides_none`, for both signs and both ways. In the script 49 slots of 50 had a block, none was refused, and the capacity stayed at 73.8 MB/s.

**What is left.** A node that gets no receipts at all corrects nothing.
