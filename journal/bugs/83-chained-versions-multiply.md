# 83. A leader had far more than four versions of a slot stored

## How it showed

A leader with 1% of the stake had 12 slots above the root. It gave four versions of each as its tip, oldest slot first, and each version had ancestors of its own
in all the earlier slots. A node stored 312 blocks for those 12 slots. The threat model promises about four for each.

## Cause

The fix of [bug 35](35-four-versions-kept-the-true-one-out.md) fetches the parent of every held block, whatever the limit. So `k` slots above the root cost `2k(k + 1)` blocks,
until the root passes them. A disk's limit still bounds those that do not connect (D8).

## Fix

The parent of a held block is fetched beyond the limit only if the chain is *backed*: over half of the stake that answers a survey has named it, or at a follower over half of the upstreams.
A node that the true version is kept from falls behind, and so surveys. What the client names is fetched as before. A liar with under a third needs honest peers that hold the whole chain.

## Tests

`a_leader_gets_only_a_few_versions_of_each_slot_stored_however_it_chains_them`, the two tests of bug 35, which are unchanged, and
`a_parent_that_other_versions_keep_out_is_fetched_once_the_client_names_its_child`.

## Cost

Behind four other versions, the true parent comes only with a survey. It comes only once the client fetches, awaits or roots it or a descendant if slots follow consensus, where there are no surveys,
and if no more than half of the peers or upstreams hold it. Some such limit must be: a leader can give each of `k` honest leaders a chain of its own to build on.

## Failed tries

At first a backed tip was exempt too, and not only a parent. The only peer of a node could then pile up unfinished versions.

Until the client names a block, a node cannot tell the true chain from a planted one, and three bounds were given up on paper:

- Exempting only a parent whose child has another signer. Two keys get round that, and a leader's true blocks in a row are kept out again.
- Asking twice as many held descendants for each further version. That brings bug 35 back while the chain is halted.
- Fetching further versions at a fixed rate. The planted chains can then take nearly all the turns of the true one.

## Review

An independent review found two gaps, and both are mended.

- The leader could send the ancestors unasked, as an ancestor wave's shreds, and had 309 blocks stored for 12 slots. Such a wave now brings a fifth version only if the client has named it, or repair may fetch it:
  `a_leader_gets_only_a_few_versions_of_each_slot_stored_although_it_pushes_their_ancestors`.
- If slots follow consensus, an awaited block never connected behind four other versions of its parent, unless a wave brought that. So bug 35 was back for an engine that votes on `connected`. The ancestors of the latest 16
  awaited blocks now count as backed: `…_is_fetched_once_the_client_has_awaited_its_child`. A leader can thus add one chain for each of its proposals that the client awaits.

The test `…_once_the_client_names_its_child` had passed without the client's call, since a wave brought the parent. It now drops that wave, and asserts that the call is needed.
