# 209. A folder that came back from another key let a slot be signed twice

## How it showed

Slots follow consensus. An unstaked node was seeded from a copy of a validator's folder, and ran on it. The validator signed slot 5, lost its disk, and was seeded from that node in turn. It signed slot 5 again
without being given a floor, and all three nodes kept a proof against it. Found by an independent tester of the fix of [bug 193](193-another-keys-folder-let-a-slot-be-signed-twice.md), on real processes.

## Cause

Only a floor changed the key that the record names. A node that never leads is never given one, so its folder named the validator for ever, with the record of the day of the copy.

## Fix

A start under another key saves the record as nobody's. The floor and the slots stay, and still bar signing.

## Tests

`a_leaders_record_is_no_longer_its_own_once_another_key_has_started_on_the_folder` fails without the fix. In the case above the validator now refuses slot 5, and no node has a proof.

## Cost

One start with a wrong key file costs a floor. A folder on which the other key has saved nothing, or has run only under an earlier build, is still like a backup of the first key's own, after which the engine must give a floor.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
