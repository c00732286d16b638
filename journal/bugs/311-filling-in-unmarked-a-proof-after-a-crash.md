# 311. After a crash, filling in took the mark off a false proof

## How it showed

An independent tester of the fix of [bug 304](304-a-crash-after-a-start-left-a-proof-unmarked.md) found it on real processes. The case of that bug was run again. The proof was marked after the kill, but no longer once the node had filled in, 4 times of 4 (P5).

## Cause

The first root reached the disk before the instruction that names the start. The node then went by its first block, which filling in moves back.

## Fix

A start of the node saves its first block as the place where it joined, if no later one is saved. Blocks that it had filled in before the crash move that place back. A node that loses both states after it has filled in still cannot know that place: the README has that under bug 293.

## Tests

`a_joiner_saves_its_start_again_if_only_its_first_root_had_reached_the_disk` fails without the fix.

## Cost

None.

## Failed tries

None.

An independent tester reran the case on real processes at `2ac8c42`, and attacked the fix. The mark stayed, 2 times of 2.
