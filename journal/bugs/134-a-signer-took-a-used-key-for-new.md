# 134. A signer took a key that had signed inside a node for a new one

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A key signed three slots in its node, and was then handed to `kestrel sign`. Whoever had the node emptied its folder and published slot 3 again. The signer signed, and a peer kept a proof against the validator.

## Cause

The empty directory that `kestrel keygen` leaves beside a key says that it has never signed ([bug 4](04-a-signer-signed-twice.md)). A node that signed with the key left that as it was.

## Fix

Before it starts, `kestrel node` writes `in a node` into the record that all signers of the key file share. A signer refuses that until the operator has written the highest slot there. So it is for a key that goes from
a signer to a node and back. A node that cannot write the note does not start.

A node that has only a copy of the key, or that embeds the library, cannot reach the records. That is the case of two copies of a key, which no signer can know of.

## Tests

`a_signer_does_not_take_a_key_that_has_signed_inside_a_node_for_a_new_one` fails without the fix.

## Cost

Where a node's key lies on a read-only path, the operator must write the note once. The error has the command. At first it asked for `KEY_FILE.slots` to be removed, which was [bug 154](154-a-signer-went-by-a-stale-record.md).

## Failed tries

None.
