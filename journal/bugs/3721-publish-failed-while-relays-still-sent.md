# Bug 3721: `publish` failed while the relays were still sending the block

- **Found by** an independent test of the fix of [bug 3000](3000-a-published-block-reached-nobody.md), which brought it.
- **Seen:** With four nodes on links of 20 Mbit/s, `Publish` of 4 MB gave `NotSent`, and all peers delivered the block 0.2 to 2 s later.
- **Cause:** The leader asked for 3 s from its last shred, whatever the block's size. The relays have more to send than the leader, and needed up to 5 s more.
- **Fix:** The leader adds twice the time that the block takes at the lane's capacity, and at most 60 s (`broadcast/src/holders.rs`).
- **Tests:** `a_block_is_not_given_up_while_slow_relays_still_send_it`, and `just bugs -k 3721`.
- **Cost:** A block that does reach nobody fails later by that much, and the leader sends ten requests a second meanwhile.
- **What was not used:** Twice the leader's own time to send. A leader with a fast link among slow relays would still give up too soon.
