# 7. Past epochs deleted rightly signed blocks

The loss is fixed. The event that comes with it is not, and stays among the known issues.

## How it showed

A node was given two past epochs without `last_slot`, oldest first. It deleted ten completed blocks that the second epoch's leader had signed, and gave no error.

## Cause

The first epoch seemed to run on over the second one's slots, and voiding deleted at once. The node cannot know that another epoch follows.

## Fix

An epoch only sets a block aside. The client is told `voided` and the block counts as not held, but the store only marks it in `dropped`.
A later epoch that allows the block, or a named root that covers it, erases the mark, and the block completes again with no help from a peer.
Otherwise it is pruned when the root reaches its slot. A block that is damaged, or was never reported, is still deleted.

## Tests

`giving_past_epochs_oldest_first_loses_no_block_whenever_the_node_crashes`, `a_named_root_restores_the_blocks_that_an_epoch_has_voided_without_any_peer`,
`a_block_that_is_ruled_out_again_while_it_is_being_restored_stays_voided`, and a new rule of the store's contract.
`giving_past_epochs_oldest_first_voids_no_rightly_signed_block` also demands that there is no `voided` event, and is still expected to fail.

## Cost

A former leader's blocks stay on disk until the root passes them, and are then reported `pruned` as well. `dropped` has a new kind of entry. If that
entry is damaged, or 4,096 newer ones push it out, a restart counts the block again until the root prunes it.

## Failed tries

None was built for the event. When the first epoch comes, the node holds exactly what it would hold if a former leader had forged those blocks and no other
epoch followed, and then it must say `voided` before the call returns. Refusing the call would let that leader keep the true epoch out. So the
client would have to say that an epoch is its latest, which needs a new field in `AddEpoch` that every client sets.
