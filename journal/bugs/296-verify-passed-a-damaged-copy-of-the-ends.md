# 296. `inspect --verify` passed a damaged `archive/chain-ends`

## How it showed

An independent tester of the fix of [bug 275](275-the-newest-archived-blocks-needed-a-peer.md) found it on real processes. With that new file garbled, emptied or cut short, the check found no flaw (P66).

## Cause

The check did not know the file.

## Fix

It reports the loss of either copy. An absent file is no flaw, since earlier builds made none.

## Tests

`a_check_finds_damage_to_either_copy_of_the_ends` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. The damage was reported.
