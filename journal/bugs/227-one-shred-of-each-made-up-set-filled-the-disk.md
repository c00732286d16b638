# 227. One shred of each made-up set filled the disk

## How it showed

A listed leader sent one shred for each of 61 sets, in its slots around each one that was opened. After 30 slots a node had 117 MB of witnesses, for ever.
Found by an independent tester of the fix of bug 187, on real processes.

## Cause

The fix of [bug 187](187-versions-whose-witnesses-were-far-apart-never-met.md) kept 4 kB for any set of which one shred had come, also in a slot that was never opened.

## Fix

That fix is undone. A slot that is not open leaves no witness by falling idle either, so it leaves what it did before. (It now does after ten idle seconds, if it is still live, as bug 189 tells.)

## Tests

`one_shred_of_each_set_of_a_slot_leaves_one_witness`.

## Cost

Bug 187 is open again.

## Failed tries

None.

## Review

An independent tester ran the first case again at `27ecf93`, and it passed.
