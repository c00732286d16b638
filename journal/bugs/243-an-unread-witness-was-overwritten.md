# 243. A witness that a start could not read was overwritten

## How it showed

An independent tester of the core found it on real processes, at `8100249`.
Reads of `witnesses` failed during a start, and were sound afterwards. The next witness took the page of an earlier one, and a second version of that slot was never reported, in 3 of 3 runs.

## Cause

A page that could not be read counted as free.

## Fix

Such a page is left alone, and the file grows instead. The next start that can read it has its witness.

## Tests

`a_witness_that_a_start_could_not_read_is_not_overwritten` fails without the fix.

## Cost

The file may grow to 10 MiB. A sector that stays bad is no longer mended by being written. Until that next start the node does not compare the version with others.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `80af9fd9`, and attacked the fix. By reading, the tester found the changed tests as strict as before.
That review of the fixes of bugs 187, 189, 212, 229, 240 and 243 found bugs [258](258-lower-witnesses-took-many-syncs-and-the-last-inodes.md) and [259](259-a-stop-on-a-full-disk-lost-an-idle-version.md).
