# 138: A trickle of shreds put off repair (open among very few nodes)

Found by a review of the fixes of bugs 65 and 69. Its first fix caused [bug 165](165-a-slow-first-wave-was-repaired.md), whose fix opened it again on slow links until the second.

## How it showed

A node missed the waves of a block, and a member then sent it one genuine shred twice a second. The node did not repair the block while that went on. In a slot of 12 s it
neither had the block nor reported it within 3 s, which breaks promise 3. In a slot of 400 ms the report came on time, but repair could be put off until 3.8 s after the slot.

## Cause

Since bug 65, repair waits for `repair_delay_ms` after the last useful shred, since a leader may still be sending. The node could not tell a slow leader from a member that fed it a block which had long been sent.

## Fix

It asks. From `repair_delay_ms` after the slot's end, or a long slot's start, a member asks its peers for the tail whether or not shreds still come. A peer gives the tail only 400 ms
after it got the whole block, so repair then starts at once. If the trickle itself shows the last set, it puts off repair by at most 400 ms from then, now in a long slot too.

The fix of bug 165 added the time of a whole batch to that, which is 3 s at 8 Mbit/s. So a member now goes on asking for the tail during that time. Once the leader or three peers have given it,
the batch has crossed, and the 400 ms count from then. Such an answer counts even if its shred is of no use, since the trickle could bring that shred first.

## Tests

`on_time::a_trickle_of_shreds_does_not_put_off_the_repair_of_a_block` fails without the first fix. `…_short_of_a_late_block_leaves_it_to_the_last_resort` and the tests of bug 65 guard against repairing too soon.
`…_does_not_put_off_repair_on_slow_links`, which showed the rest, and `…_by_taking_the_use_out_of_the_peers_answers` fail without the second. `a_member_that_gives_the_tail_too_soon_…` guards against bug 165.

## Cost

While a block arrives over 0.9 s after its slot, each member sends up to about fifteen small requests a second. A hostile peer can answer one with the last set before the trees have brought it, and so make that node repair such a block.

On slow links those requests go on while the last batch arrives. Three hostile peers that are asked within one turn of six refusals can cut the wait for that batch to 1.3 s, so that a block is repaired needlessly.
If the leader is gone and fewer than three peers give the tail, as among five nodes with one attacker, the trickle still gains the batch's time.
`…_on_slow_links_where_few_peers_can_give_the_tail` shows that, and is expected to fail.

## Failed tries

A tail was believed from fewer than three peers if they had over a third of the stake (`3c8a1742`). The marked test then passed on four random streams, but not with `NET_SEED=4`. Why was not traced, and the rule was undone.

Two were thought through. A least rate for the shreds does not help, since a member can feed a node at half the link's rate for a whole batch's time without completing a set.
The polls for tips would need no new requests, but three answers take up to 4 s at 15% loss.

## Review

An independent tester saw no needless repair on real processes at `6250f91`, with a slow leader, or with links of 8 Mbit/s and 15% loss. No hostile member was played.
