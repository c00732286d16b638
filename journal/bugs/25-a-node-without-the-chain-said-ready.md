# 25. A node without the chain said that it was ready

## How it showed

A node on an empty disk was sent one child of genesis by a leader with 1% of the stake. It said `Ready` at once, 19 s before it
had the chain. So did a node that published on its own stale tip after an outage.

## Cause

Surveys and polls compared tips by slot. Any connected block of a recent slot made every peer count as vouching.

## Fix

A peer is ahead until the very block that it has named is connected, or has lost to the root. A survey fetches that block
whatever its slot. Each answer keeps the latest block that is lacking, so no chain is traced twice.

A node fetches only four versions of a slot unasked, so an equivocator could now have given every peer a tip that the node
never gets. A `Tip` for a survey therefore names no block above the root whose slot has a proof.

## Tests

`one_leaders_block_on_genesis_does_not_make_a_node_on_an_empty_disk_ready`,
`a_node_that_leads_on_a_stale_tip_after_an_outage_is_not_ready_until_it_has_caught_up` and
`more_versions_of_the_last_slot_than_a_node_fetches_do_not_keep_it_from_being_ready`.

`a_node_whose_tip_a_late_epoch_voids_is_not_ready_until_it_has_the_true_chain` asserted this bug: a node that lacked its peers' tip
was still ready after 10 s. It now wants that node not ready, and makes its old checks also after 2 s, when the node still is.

## Cost

A node may fetch a fork that its peers name and that later loses. It can be ready without the blocks at the end of its peers' chain that are
equivocated and not rooted.

## Failed tries

At first no `Tip` named such a block. A version that only one node held then never spread by polls.

## Review

An independent review checked the replaced test. The old one wanted a node ready that had lacked its peers' tip for 10 s, and the new one keeps all its
other checks. It read the two limits, of equivocated tips and of a hostile block that becomes every peer's tip. In both, the node still needs its
peers' roots, so it lacks no block that they know to be final.
