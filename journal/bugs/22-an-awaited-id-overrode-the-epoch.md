# 22. An awaited id overrode the epoch

## How it showed

A block of 30 times its epoch's limit completed at the two nodes that awaited it, and at no other. So did a block that was signed by a
key of no epoch, in a slot that had not been opened.

## Cause

An id that was only awaited or fetched lifted the limit on size, and let in any signer while the leader was unknown, whether or not the
node had the slot's epoch.

## Fix

If a known epoch governs the slot, such a block must keep its limit and have a signer with stake in it. Only a named root overrides an epoch.
An epoch that comes after such a block voids it.

The judge of the `protocol` fuzz target was mended with this. It forgets what was relayed when an epoch is given, and not when it is
written, since an epoch is in force at once. It also knows that a named root, and nothing else, lifts the epoch's limit.

## Tests

`a_block_over_its_epochs_limit_is_not_completed_for_being_awaited` and `a_block_that_no_validator_signed_is_not_completed_for_being_awaited`,
and `an_epoch_that_comes_after_an_awaited_block_voids_it_for_its_length_or_its_signer`.

## Cost

A node whose last epoch runs on beyond its true end can no longer `Fetch` the blocks that this epoch rules out. It needs their epoch, or a named root.

## Failed tries

At first the fix made `Node::await_proposal` wait for ever for a block over the limit, since it never completed. `a_proposal_does_not_count_if_it_is_larger_than_its_epoch_allows`
showed that. The call now answers `None` as soon as the block's last header has come.

## Review

An independent review found that `await_proposal` also waited until the root passed for a block that another key had signed, although it promises `None`.
It now answers as soon as the last header has come: `a_proposal_does_not_count_if_another_key_has_signed_it`. `AwaitBlock` has no such answer, and its
description now says that a block over the limit never completes. The review read the changes to the fuzz target's judge: it allows a larger set only under
a named root and up to 32 MiB, as I2 does.

A second review read the early answer of `await_proposal` for a way to get `None` for a right block, and found none: the id commits to the header that is judged.
