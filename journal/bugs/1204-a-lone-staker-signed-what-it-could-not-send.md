# The only member with stake signed what it could not send

An independent test of the fix of bug 832 found this. A block of 3.5 MB failed with `FAILED_PRECONDITION`, after 3.4 s of sending.

**Cause.** The time to send a block counted one copy on the leader's link, although a leader without heads sends all.

**Fix.** It counts them all.

**Tests.** `a_leader_without_heads_refuses_a_block_whose_copies_cannot_leave_in_time` failed before. The finder's script is `network/oversized_block_is_still_signed.py`.

**Cost.** None. The time is an estimate, so a block that only just seems to fit can still fail. The finder saw that with 4.2 and 4.8 MB on 20 Mbit/s.

**Still open.** In virtual time, with a leader on 20 Mbit/s, such a block's last batch leaves in one burst at the deadline, which a real link would drop.

| nodes | the others' links | loss | the largest tried that left in time | the largest tried that was signed |
| --- | --- | --- | --- | --- |
| 4 or 20 | 20 Mbit/s | 0 | 4.6 MB | 5.0 MB |
| 4 | 1 Gbit/s | 0 | 4.2 MB | 5.0 MB |
| 20 | 1 Gbit/s | 15% | 2.5 MB | 3.8 MB |

So a fixed margin that covers the last row would refuse a third of what fits in the first, and none was built. Left to try: count the shreds that the first wave adds for loss and for a finished block.
`a_block_that_only_just_seems_to_fit_is_refused_or_leaves_at_the_links_pace` is expected to fail.
