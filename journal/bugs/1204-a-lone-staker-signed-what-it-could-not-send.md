# The only member with stake signed what it could not send

An independent test of the fix of bug 832 found this. A block of 3.5 MB failed with `FAILED_PRECONDITION`, after 3.4 s of sending.

**Cause.** The time to send a block counted one copy on the leader's link, although a leader without heads sends all.

**Fix.** It counts them all.

**Tests.** `a_leader_without_heads_refuses_a_block_whose_copies_cannot_leave_in_time` failed before. The finder's script is `network/oversized_block_is_still_signed.py`.

**Cost.** None. The time is an estimate, so a block that only just seems to fit could still fail. The finder saw that with 4.2 and 4.8 MB on 20 Mbit/s.

## Blocks that only just seemed to fit

In virtual time, with a leader on 20 Mbit/s, such a block's last batch left in one burst at the deadline, which a real link would drop.

| nodes | the others' links | loss | the largest tried that left in time | the largest tried that was signed |
| --- | --- | --- | --- | --- |
| 4 or 20 | 20 Mbit/s | 0 | 4.6 MB | 5.0 MB |
| 4 | 1 Gbit/s | 0 | 4.2 MB | 5.0 MB |
| 20 | 1 Gbit/s | 15% | 2.5 MB | 3.8 MB |

**Cause.** The estimate left out the shreds that a set gets for loss and for its margin, the packets' headers, the node's other messages, and the extra shreds of a block's last sets.

**Fix.** It counts the first two, and leaves 5% of the link for the third. The extra shreds only save time, so the leader now queues no more of them than can leave 250 ms before the deadline.

**Cost.** A block that would have left in the last 5% of its time is refused. It is still an estimate, by the declared link and the present pace.

**Tests.** `a_block_that_only_just_seems_to_fit_is_refused_or_leaves_at_the_links_pace` has lost its mark. `the_shreds_for_loss_and_for_a_blocks_end_do_not_make_it_overrun_its_time` has the other two rows.
