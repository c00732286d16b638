# The only member with stake signed what it could not send

An independent test of the fix of bug 832 found this. A block of 3.5 MB failed with `FAILED_PRECONDITION`, after 3.4 s of sending.

**Cause.** The time to send a block counted one copy on the leader's link, although a leader without heads sends all.

**Fix.** It counts them all.

**Tests.** `a_leader_without_heads_refuses_a_block_whose_copies_cannot_leave_in_time` failed before. The finder's script is `network/oversized_block_is_still_signed.py`.

**Cost.** None. The time is an estimate, so a block that only just seems to fit can still fail. The finder saw that with 4.2 and 4.8 MB on 20 Mbit/s.
