# 265. A dead fork that has been traced holds up every right root (open)

## How it showed

An independent tester found it on real processes. A client named one wrong root, the tip of a real fork of 64 or 80 blocks. Its node got the headers but no shreds, until its peers had rooted another fork and pruned this one.
The client then named the right root. The node's root did not move in 45 s, 3 times of 3 (P44). With 63 blocks it moved at once. Naming it with `last` does not help, and a restart does.
It was the same before the fix of [245](245-wrong-roots-held-up-the-right-ones.md).

## Cause

The fork's blocks fill the window of [the trail](../catching-up.md). `take_turns` opens the second window only if one of the oldest 64 is not traced. These are traced, and never come.

## Fix

There is none yet. The second window could open for traced blocks too, which is one line. But it would then open in any true catch-up whose root stands still for 10 s, as on a slow link or a full disk.
Its blocks would take pace, and could be granted room on the disk ahead of their turn. That was not shown to be safe, and the bug is rare and needs a wrong root.

## Tests

`a_right_root_is_rooted_behind_a_long_dead_fork_that_has_been_traced` in `wrong_roots.rs` is expected to fail, and shows it. The same with a short fork passes.

## Failed tries

None was made.
