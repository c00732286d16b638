# 245. Wrong roots in a gap held up every right root

## How it showed

An independent tester found it on real processes at `8100249`. One of five nodes was down for 90 slots. Its client then named 64 made-up roots in the gap, and from then on only right ones.
The node's root never moved again (P44, P46, P50). With 63 it caught up within about a second.

## Cause

Only the oldest 64 blocks of [the trail](../catching-up.md) were traced and fetched. A root that nobody has leaves it only when the root passes its slot ([105](105-a-mistyped-root-stays.md)), and the right root was later.

The tests of the fix showed a second cause. Tracing goes first in a round, and a request for headers takes 72 datagrams of the pace. On a slow link the requests for wrong roots took all of it.
59 of them held up a right root for 72 s at 100 Mbit/s, and for all of the 300 s that were watched at 50 Mbit/s.

## Fix

The oldest 64 are worked on as before. If one of them cannot be traced and a second passes without progress, a *second window* of eight blocks is worked on besides.
In every other turn it goes to the root that was named last, and in the rest it moves through the whole trail. Where tracing succeeds, it follows the ancestors back. It closes when the root moves.
A turn is longer on a slow link, and ten times as long while there is a block to fetch or to root. The trail's sample always keeps that window, and the root that was named last.

No root is refused on any new ground. The second window caused [260](260-a-joiner-panicked-on-a-full-trail.md), which is fixed.

## Tests

They are in `wrong_roots.rs`. `a_right_root_is_rooted_behind_any_number_of_wrong_ones` fails without the fix. So do those with wrong roots between the ancestors, with wrong ones named later, and with an outage.
`a_long_chain_whose_roots_were_all_named_…` and `thousands_of_wrong_roots_cost_few_requests` guard the other side.

On real processes the node now catches up in 1.1 to 1.2 s and refuses every wrong root: with 64 and 80 if slots follow consensus, and with 65 on the clock with a disk limit. The earlier build, with 66, never did.

## What is left

The trail is bounded. If over 4,096 roots wait, it keeps a sample of those after the oldest 1,024. That can leave out a right root which is neither the latest nor the one named last.
Naming it again, or any later right root, cures that. `a_right_root_is_rooted_although_thousands_of_wrong_ones_were_named_after_it` is expected to fail, and shows it.

The second cause is still there: on a slow link the requests for wrong roots take all of the pace. `the_requests_for_wrong_roots_leave_room_for_a_right_one_on_a_slow_link` (50 Mbit/s)
and `a_right_root_is_found_between_wrong_ones_on_a_slow_link` (100 Mbit/s) are expected to fail, and show it.

A dead fork that had been traced did not open the second window ([265](265-a-traced-dead-fork-holds-up-the-right-roots.md)).

## Cost

All figures are in virtual time, and were taken with the spacing that is described under the failed tries.

- A round works on at most 72 blocks of the trail, not 64. A node with 4,000 wrong roots sends 137 requests a second, not 82.
- A true chain of 600 blocks, all named, takes 3.37 s and 2,734 requests, exactly as before. After an outage of 20 to 30 s it takes 2.46 s on average, not 2.28 s, and at worst 3.5 s, not 2.8 s (32 runs). Why was not traced.
- Behind 119 wrong roots, a right one that was named last takes up to 2 s at 1 Gbit/s.
  If wrong ones were named after it, the search passes four roots a second. It then took 15 s.

## Failed tries

Hopeless requests for the trail's headers were at first spaced, so that together they took at most half of the pace. Behind 119 wrong roots a right one then took 7 s at 100 Mbit/s and 33 s at 20 Mbit/s.
But true roots that nobody sends look the same, and the spacing kept their node from seeking other peers ([261](261-spaced-requests-let-a-stall-lapse.md)). It was taken out.

The second window alone, with turns of 1 s, did not find the right root within 300 s at 100 Mbit/s. With the spacing, but the same turns, the last blocks of that window were still starved at 50 Mbit/s.

## Review

An independent tester attacked the fix on real processes at `0a00b62`, and found bugs 260, 261 and 265.

## The rest of it

Once the trail followed [one chain](../one-chain-of-roots.md), a right root was not fetched if wrong ones were named after it. Now, while no header of the latest root has come for 1 s,
16 other waiting roots a second are asked for their headers (`chain/finality/probes.rs`). One that exists goes on the trail. Three tests in `wrong_roots.rs` no longer name
the right root again, and have their first names back. The script that showed it goes on to show [105](105-a-mistyped-root-stays.md), and is listed under that number.
Those three pass without the probes too, since they name the right root first. `a_right_root_that_no_peer_tells_of_is_found_although_wrong_ones_were_named_first_and_last` fails without them.
