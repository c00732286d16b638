# 308. A dead fork's requests starved the second window

## How it showed

An independent tester found it on real processes, while attacking the fix of [bug 265](265-a-traced-dead-fork-holds-up-the-right-roots.md), which caused it. Links had 100 Mbit/s.
The client named the tip of a fork of 50 blocks of 1 MB, which the node traced and its peers then pruned. It also named 20 roots that nobody had, and the right root.
That was not rooted after 75 s. Before the fix of 265 it took 21 s. That broke T3 and D8.

## Cause

While there were blocks to fetch, the second window got only the pace that they left. A dead fork has a request open for each of its sets, for ever, so it left none.

## Fix

The second window is traced last only if no earlier block of the windows is untraced. So when untraced roots hold the trail up, it comes before any fetch again, as it did before the fix of 265.

## Tests

`a_right_root_is_rooted_behind_wrong_ones_and_a_dead_fork_of_large_blocks_on_a_slow_link` in `wrong_roots.rs` fails without the fix. On real processes the case takes 21.2 s again.

## Cost

None beyond the order that held before. A dead fork that fills the first window alone still starves the second, which is [left of bug 265](265-a-traced-dead-fork-holds-up-the-right-roots.md#what-is-left). No format changes.

## Failed tries

None was built. Always tracing the second window first is the failed try of bug 265.

An independent tester reran the case on real processes at `2ac8c42`, and attacked the fix. The right root came in 13 to 24 s, 4 times of 4.
