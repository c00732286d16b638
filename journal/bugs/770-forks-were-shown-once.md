# 770. Two forks never met while their root stood still

## How it showed

Each side of a partition of 2 s completed another version, and a later block became everyone's tip. The lane was not finalized again, and a minute later nobody had a proof. An independent test of the wire found it, on real processes.

## Cause

A block was shown once when it completed, and again only after it had been dropped. An unfinished version of a slot that stayed live was not shown at all.

## Fix

A node goes round the slots that have a fork or are in memory, and shows eight a second. Each round waits 4 s first, so a chain that moves has nothing to show. [The design](../evidence-by-signer.md) has the options.

## Tests

`forks_that_no_root_decides_meet_after_a_partition`. The case that showed the bug passes on real processes.

## Cost

While a root stands still, up to eight short messages and reads of headers a second. A round of 10,000 undecided slots takes 21 minutes.
