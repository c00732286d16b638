# 265. A dead fork that has been traced holds up every right root

## How it showed

An independent tester found it on real processes. A client named one wrong root, the tip of a real fork of 64 or 80 blocks. Its node got the headers but no shreds, until its peers had rooted another fork and pruned this one.
The client then named the right root. The node's root did not move in 45 s, 3 times of 3 (P44). With 63 blocks it moved at once. Naming it with `last` does not help, and a restart does.
It was the same before the fix of [245](245-wrong-roots-held-up-the-right-ones.md).

## Cause

The fork's blocks filled the window of [the trail](../catching-up.md). `take_turns` opened the second window only if one of the oldest 64 was not traced. These were traced, and never came.

The tests of the fix showed a second cause, on a disk with a limit. Room goes to the oldest blocks first. A dead fork of any length could claim all of it, so the right chain was traced and never fetched.

## Fix

- The second window opens if one of the oldest 64 is lacking, traced or not.
- While there are blocks to fetch, that window is traced after they have been asked for. So it takes only the pace that they leave. That holds only if no earlier block is untraced ([bug 308](308-a-dead-forks-requests-starved-the-second-window.md)).
- The first block of each rival fork is fetched whenever the oldest block is. Rooting it refutes the dead fork. A true chain has no rival, so it gets room exactly as before.

## Tests

They are in `wrong_roots.rs`. `a_right_root_is_rooted_behind_a_long_dead_fork_that_has_been_traced` and `a_right_root_is_rooted_behind_a_dead_fork_that_would_take_all_of_the_disks_room` fail without the fix.
`a_true_chain_whose_root_stands_still_gets_no_more_than_its_room` and `the_second_window_does_not_hide_that_traced_roots_are_unserved_on_a_slow_link` guard the other side.

On real processes the right root is now reached in 10.2, 5.7 and 5.6 s, behind forks of 64, 80 and 150. The earlier build, with 64, again had not reached it after 45 s.

## What is left

A full disk gives its reserve to the oldest block alone, which is the dead fork's. `a_right_root_is_rooted_behind_a_dead_fork_on_a_full_disk` is expected to fail, and shows it.

The requests for a dead fork of large blocks can take all of a slow link's pace, and leave none for the second window. On real processes, behind 80 blocks of 1 MB at 100 Mbit/s, the right root was not reached in 60 s.
`a_right_root_is_rooted_behind_a_long_dead_fork_of_large_blocks_on_a_slow_link` is expected to fail, and shows it.

## Cost

The right root waits for ten turns. Behind a fork of 80 small blocks it took 12 s at 1 Gbit/s, 14 s at 100 Mbit/s, 35 s at 50, 98 s at 20 and 204 s at 10, in virtual time. A right chain of 5,000 blocks took 37 s.
A true catch-up whose root stands still for ten turns now traces later blocks too. Each rival fork can take one block beyond the room. No format changes.

## Failed tries

The first rule alone, which is one line, brought back a part of [bug 261](261-spaced-requests-let-a-stall-lapse.md). With 200 true roots whose peers fell silent, the second window's requests took the pace.
`unserved_slot` was then unset for 53, 112, 239 and 19 of 1,200 s, at 10, 20, 40 and 100 Mbit/s. With the second rule it is never unset, as before.

An independent tester attacked the first fix on real processes at `6d7f5f9`, and found bug 308.

## Outcome

Closed by [fetching one chain of named roots](../one-chain-of-roots.md) (`fa7b26ff`). `a_right_root_is_rooted_behind_a_dead_fork_on_a_full_disk` and `a_right_root_is_rooted_behind_a_long_dead_fork_of_large_blocks_on_a_slow_link` now pass.
