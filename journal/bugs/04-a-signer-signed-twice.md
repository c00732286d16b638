# A signer signed a slot twice

## How it showed

`kestrel sign` started without a word on a record of 0 bytes, or on `12` left of `123459`, and signed a second version of a slot. It did the same
if its key was reached by a link, or was moved without its record, or if a second signer had a record of its own.

## Cause

The record was whatever was found at a path made from the key's, as that was typed. An absent or empty file meant that nothing had been signed, and any digits were believed.

## Fix

- A record is one whole line, a slot or `none`, from the moment that it has its name. Anything else is refused, with the remedy.
- The key file's real path has a directory `KEY_FILE.slots`, with a copy of the record for each cluster. Every signer of that file locks, reads and raises
  the copy before it begins a slot, so two of them never sign the same one. Either record is made again from the other.
- A key with neither a record nor that directory is refused. `keygen` and `init` make the directory, so a new key needs no further step.
- No slot is begun while a record is not at its path.

Two copies of a key, each with a copy of its records, still cannot know of each other. Nor is it seen if both records are put back to older ones.

## Tests

- `a_signer_refuses_a_record_that_is_empty_or_cut_short_until_it_is_written_again` and `a_signer_refuses_a_key_that_has_been_parted_from_its_record`.
- In `guard.rs`: `a_lost_record_is_made_again_from_the_other`, `two_signers_of_one_key_file_never_both_sign_a_slot` and
  `no_slot_is_begun_while_the_record_is_not_where_the_next_start_would_look`.

## Cost

A second sync for each slot. `keygen` leaves an empty directory beside every key. A key from elsewhere needs a record written by hand, once.

## Failed tries

None was built. Locking the key file was rejected, since a second signer must be able to replace one that hangs.

## Review

An independent review found a way round the fix. A key that had signed was copied over a new one, as when a machine is set up and its key then
restored. The new key's empty directory vouched for it, and the signer started as if it had signed nothing. The directory now names its key, and a key that
lies beside another's is refused: `a_signer_refuses_a_key_that_has_been_put_in_the_place_of_a_new_one`.

The existing tests changed only in their setting up: the guard's tests note a new key, and the audit writes `none` for the key that it makes.

A second review read the named directory against a crash while it is made, and found nothing. The guard's tests assert what they did.
