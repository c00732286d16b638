# 41. One unreadable sector kept the node from starting

## How it showed

With an unreadable sector in one of the two copies of `identity`, a state or `archive/before`, or near the end of a fork's file, the store did not open.

## Cause

Both copies were read in one call, whose failure was the answer.

## Fix

After a failed read each page is read by itself, and one that fails is passed over for the other copy. Two unreadable pages in a state file are
still an error, since they may be both copies of the latest save, which the next save would overwrite. Opening also replaces `identity`,
an epoch, `epoch-list` or `archive/before` if it has only one sound copy left.

## Tests

`a_store_opens_with_a_bad_sector_in_a_set_or_in_one_of_two_copies`, `a_store_opens_whichever_page_is_unreadable_and_deletes_nothing_for_it`,
`an_unreadable_copy_is_mended_before_the_other_fails`, and `a_state_file_that_cannot_be_read_at_all_is_not_taken_for_a_lost_one`.

## Cost

A start reads the epochs' files twice.

## Failed tries

The first version passed over a page of `dropped` after two failed reads in a row, and a test showed that a short outage then lost its entries.
The drive must now read `identity` in between.

The explorer, once it had these faults, found three more. One read that failed beside a bad sector looked like a second one, so each page now has two tries.
And a proof with one unreadable and one damaged copy ended every subscription, while such an `epoch-list` failed every `AddEpoch`. Both now
count as damaged, and are fetched or made again.

## Review

An independent review read the mending of single copies against a crash at each step, and had it run in the random histories of bug 3. It found bug 84. It checked that the
explorer's model now excuses less: one bad sector must not keep a node from starting.

## What is left, and why it breaks no promise

- **One bad copy of a proof is not mended.** The promise is that the other copy is used, and it is. If that goes too, the scrub finds it, and the proof is fetched from
  a peer ([bug 9](09-a-damaged-proof-was-never-fetched-again.md)). It is lost only if both copies fail at every node. A start does not mend it, since it would have
  to read every proof, and must not grow with the history.
- **Two unreadable pages in `dropped` or a state file refuse a start.** The promise is for one sector, or one copy. Two may be both copies of the latest root, or a
  drive that is failing, and a node in doubt must refuse. Nothing is changed, and it starts once the pages can be read. The message named only the file, and now also says
  what to do (`a_state_file_that_cannot_be_read_at_all_is_not_taken_for_a_lost_one`).
