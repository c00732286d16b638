# 767. A set beyond a gap kept no shred, and its conflict was never reported

## How it showed

A leader sent set 0 of one version and set 2 of another, and later had everyone fetch the rest of the first. Every node rooted it, and reported nothing. An independent test of the wire found it, on real processes.

## Cause

A set that conflicted with nothing in memory was taken for part of the known version, and only its header was kept. The comparison later saw the conflict, and had no shred for that header.

## Fix

A header is kept without a shred only if it names, by id, a set that was witnessed before it. [The design](../evidence-by-signer.md) has the options.

## Tests

`a_set_beyond_a_gap_keeps_a_shred_of_its_own_version`. The case that showed the bug passes on real processes.
`an_unfinished_version_leaves_every_header_and_a_shred_of_its_first_and_last_sets` demanded the very absence that was the bug. It is now `…_a_shred_of_each_run_and_of_its_last_set`, and still lists every witness.

## Cost

A set that arrives before the one that it follows has a witness of 1.4 kB in place of 186 bytes. That is 1% of the set with the default coding.
