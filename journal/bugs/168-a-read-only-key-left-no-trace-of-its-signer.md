# 168. A read-only key showed no trace of its signer

## How it showed

An independent tester of the fix of bug 154 found it on real processes, at `479d88d`.
A signer had its key on a read-only path, and its record elsewhere. A node then signed with that file, and the signer later signed one of those slots again.

## Cause

The node looks for records beside the key, and such a key had none.

## Fix

A signer that cannot write beside its key needs the key's directory of records to be there. A node on that file then does not start until the note has been made.

## Tests

`a_key_on_a_read_only_path_needs_the_directory_by_which_a_node_would_know_of_its_signer` fails without the fix.

## Cost

Whoever keeps a key on a read-only volume must put one empty directory there too.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
