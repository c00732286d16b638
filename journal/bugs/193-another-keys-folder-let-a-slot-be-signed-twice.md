# 193. Another key's folder let a slot be signed twice

## How it showed

Slots follow consensus. A validator began its block of slot 5, lost its disk, and was started on a copy of a peer's folder. It began slot 5 again, without being given a floor. On an empty folder it would have refused.
Suspected in a review of the store, and shown by a test in virtual time.

## Cause

The signing record did not say whose it was. The peer's floor and slots passed for this key's.

## Fix

The record names its key. A node with another key signs nothing until its client gives it a floor, which makes the record its own. The former key then needs a floor in turn.
Nothing is erased, so the former floor and slots still bar signing. A record that names no key becomes that of the first node to start on it.

If slots follow the clock nothing changes: a node never signs a slot that began before its process did, whatever its record.

## Tests

`the_record_of_another_key_lets_a_leader_sign_nothing_until_it_is_given_its_own_floor` fails without the fix. The store's contract and its trials of power cuts check the new field.

## Cost

Eight bytes of the record that were zeros. An engine must give a floor after a change of the signing key. A folder on which only an earlier build has run still passes for the first key's that starts on it.
A key that comes back to a folder of its own, after it has signed on another, has an old record like that of a backup, and must be given its floor as before.

## Failed tries

None was built. Refusing such a folder would end the seeding of a node from a peer's copy. Erasing the record would let the floor fall when the first key comes back.

## Review

An independent tester reran the original case on real processes. It failed before the fix, and held at `7360ec3`. Folders of `cfd07c8` and `d1fd3b9` opened. The changed tests are as strict as before. The tester found bug [209](209-a-folder-that-came-back-let-a-slot-be-signed-twice.md).
