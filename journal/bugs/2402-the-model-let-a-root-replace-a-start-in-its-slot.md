# 2402. The explorer wanted a root to replace a false start in the same slot

## How it showed

Seed 25840805300 failed at `9739ceb6` with "refuses a finalized root". A late joiner awaited a false start in one lane, and its client named a cut with the final block of that very slot.
The answer was `BeforeAwaitedStart`. A cut with a later tip replaced the start 0.26 s later.

## Cause

The model was wrong: it let a root be refused only in a slot before the start's. The node's answer is deliberate. [Bug 43](43-a-mistyped-start-held-up-every-root.md) chose it, and
`a_right_root_takes_the_place_of_a_mistyped_start` demands it for just this case. A root replaces a start only when headers prove that its chain passes the start by.
Two ids for one slot prove only that one of them is wrong, and taking the second would let a made-up root displace a true start.

The case for changing the node was real. The text of `root_refused` said that any root which does not descend from a start replaces it, and `SetRoot` listed no such error. Those and D7 now say what holds.

## Cost

The whole cut is refused, so no lane's root moves until that lane has a later final block, or the client gives the right start. In a dead lane only the second helps.
The client is told at once, by an error that names the start and that remedy.

## Fix

The model accepts that one error, if it names the refused block and the false start that the model itself takes the lane to await. Any other refusal in that slot still fails.

## Tests

At `9739ceb6` the seed passes with only this change and that of 2401 to the model, and every other line of its story is the same. Its story differs on later commits, so it has no test.

## Second reading

A model that wrote none of this accepted it. The call fails, so nothing false is confirmed, and the error's text is true. D7 said "a later root", which the node's own test has read as a later slot since bug 43.
The excuse holds only for a start that the model knows to be false, so a node that refused a root beside a true start would still fail.
