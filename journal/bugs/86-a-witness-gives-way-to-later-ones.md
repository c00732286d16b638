# 86. A dropped version is forgotten after 1,024 later ones

## How it showed

A node had pruned a version. Its store was then given witnesses of 1,024 later slots. It completed a second version, and reported nothing.

## Cause

The file `witnesses` has 1,024 pages, and the earliest slot gives way ([bug 15](15-a-pruned-version-was-forgotten.md)). A hostile leader can leave up to eight unfinished
versions in each slot of its own.

## Fix

Open. A version is forgotten only when every node that had it has lost its witness. The fix is to keep witnesses for ever, as proofs are, with an index on disk.

## Tests

`a_pruned_version_is_compared_however_many_witnesses_have_come_since`, in `unproved_versions.rs`, is expected to fail.

## Cost

None.

## Failed tries

None.
