# 7. Past epochs deleted rightly signed blocks

## How it showed

A node was given two past epochs without `last_slot`, oldest first. It deleted ten completed blocks that the second epoch's leader had signed, and gave no error.

## Cause

The first epoch seemed to run on over the second one's slots, and voiding deleted at once. The node cannot know that another epoch follows.

## Fix

The node does not guess. An epoch without `last_slot` that would void a held block or a proof is refused, and changes nothing, unless the call says that it is the latest
epoch that the node lacks. A block in the epoch's first slot, or a descendant of one, is no guess. The epoch in a config's start is left out in that case, with a warning.

The client may be mistaken, so an epoch only sets a block aside. The client is told `voided` and the block counts as not held, but the store only marks it in `dropped`.
A later epoch that allows the block, or a named root that covers it, erases the mark, and the block completes again with no help from a peer.
Otherwise it is pruned when the root reaches its slot. A block that is damaged, or was never reported, is still deleted.

## Tests

`giving_past_epochs_oldest_first_loses_no_block_whenever_the_node_crashes`, `a_named_root_restores_the_blocks_that_an_epoch_has_voided_without_any_peer`,
`a_block_that_is_ruled_out_again_while_it_is_being_restored_stays_voided`, and a new rule of the store's contract.
`giving_past_epochs_oldest_first_voids_no_rightly_signed_block` also demands that there is no `voided` event. Its first call now gets the error, and is repeated after the second.
Also `an_open_epoch_voids_without_the_clients_word_only_what_no_later_epoch_could_make_final`, and with real nodes
`an_open_epoch_voids_a_later_block_only_once_the_client_says_that_it_is_the_latest`.

## Cost

The API changes: a client that gives open epochs must set `is_latest` whenever that is true. If it does not, a former leader's block can have a late epoch refused, with an
error that says what to do.

A former leader's blocks stay on disk until the root passes them, and are then reported `pruned` as well. `dropped` has a new kind of entry.

## Failed tries

**Refusing such an epoch, with no way to insist,** was built first. The first call of this bug's test then gets an error and changes nothing. But so
does every true epoch that comes late, once a former leader has sent one block. Of the 39 tests that were run, 16 failed, among them
`a_node_that_is_behind_can_be_given_past_epochs_whatever_former_leaders_send_it` and `a_former_leader_cannot_leave_blocks_or_proofs_in_an_honest_leaders_slots`.
The client cannot get round the error by adding a `last_slot`: it does not know the latest epoch's end, and the epoch would then differ from its peers' (D10). A node
that a former leader can keep on the wrong schedule is worse than a false event, so this was undone.

**No rule for the old call could do better.** Take a node that holds blocks by A in slots 10 to 19, is cut off, and is given an open epoch from slot 5 that B leads.

1. If that is the latest epoch, A forged the blocks. `AddEpoch` promises to take the epoch, and to say `voided` before it returns.
2. If A leads again from slot 10, the blocks are right, and the node must not say `voided`.

The node's disk, packets and calls are the same in both until the call has returned, so it breaks one of the two. Peers cannot settle it, since it may reach none.

Only a different call can tell the cases apart. A field for "more epochs follow", or a list of epochs, helps only a client that knows of the
later epoch, which can already give it first. So the field says "this is the latest", and voiding takes it.

## Review

An independent review crashed the node at each write of two epochs that first allow and then rule out a block
(`a_block_that_is_ruled_out_again_before_it_is_restored_stays_voided_whenever_the_node_crashes`), which held, and pushed the marks out of `dropped`, which did
not: see bug 1. A block is now restored only after the epoch that allows it is on disk. It read the replay and the reads, and found nothing.

Of the changed checks:
- `a_slot_that_is_opened_again_for_another_leader_gets_a_new_verdict` had begun to clear the node's events before the opening. That hid a fault: when an epoch
  removed the leader that the client had named, the slot was reported `missing` before it had been opened for its true leader, and again afterwards. The node
  now waits for the opening, and the test clears nothing.
- `a_former_leader_cannot_leave_blocks_or_proofs_in_an_honest_leaders_slots` demanded the very deletion that was the bug. It still demands that nothing counts,
  through a restart, and now that the bytes go with the root.
- The simulator's probe skips a usurper's block only if the store has marked it, and now only if the protocol hides it too.
- The explorer's model takes a block that is set aside after a restart for a lost one, unless `voided` was reported. That excuses nothing.

The simulator's stricter probe then failed on seeds 13 and 180 of `the_promises_hold_in_three_hundred_random_scenarios`. Between the root's passing a block that was
set aside and its pruning, the protocol no longer named it as voided. Only the check of its signer still hid it from a read. It now stays void until it is gone.
The probe and the seeds did not change.

A review of that mend tried two more cases. A restart before the prune keeps the block hidden (`a_voided_block_that_the_root_has_passed_stays_hidden_until_it_is_pruned_through_a_restart`).
But a block before a late joiner's start, which is kept until filling in decides it, was no longer named as voided
(`a_voided_block_before_the_start_stays_hidden_until_filling_in_shows_it_to_be_final`). Every block that the root passes while it is set aside now stays void until it is pruned or rooted.

A review of the refusal found that it left out proofs: an open epoch still deleted a true proof of a later epoch's slot. That is now refused too
(`giving_past_epochs_oldest_first_voids_no_true_proof`), except in the epoch's first slot. If the slot's rooted block has left memory, the node refuses without looking it up.
A proof that is voided because the client wrongly says "latest" is deleted, and not set aside. An epoch that the node has already is never refused.

The guides gave late epochs without saying "latest" in seven places, and called it true whenever epochs are given as they come, which it is not in a replay. They are mended.
The review checked the marked test, `lost_pieces` and the explorer's client. The first gives the same two epochs in the same order, and still allows no `voided`. The
other two say "latest" where it is false, so they demand what they did before.
