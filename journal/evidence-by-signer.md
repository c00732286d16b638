# Evidence depends on its signer, and not on its slot

## The problem

Bugs 767 to 773 and 189 had one cause. Whether a signed header was kept, compared or passed on depended on what its slot was doing: live, open, in memory, or below a root. Those conditions were there to bound
the cost. But the leader chooses when and where its versions arrive, so each was a place to hide one.

## The rule

Any whole shred is evidence if its signer led the slot, or has stake in the slot's epoch while the leader is unknown. The bounds are for each signer.

| what | in slots that the signer is known to have led | in any other |
| --- | --- | --- |
| witnesses of sets that a node does not take | twenty a second, and 1,024 in a burst | also 256, and one more every ten minutes |
| proofs | one for each slot | until there are 1,024 against the key |

A charge in the last column is given back when the slot is opened or rooted under that signer, so honest shreds that outrun their openings cost nothing.
A signer can use up its own ration, and then send a second version late. No node uses that version or passes it on, so the signer has gained what it would by not sending it.
Some such limit must exist, since a key can sign without end. The ration is in memory, so each restart renews it.

## Options

**Which sets keep a whole shred.**

| rule | result |
| --- | --- |
| a version's first and last | Bugs 767 and 768. |
| every set | Not built. Every proof would have the two sets that conflict. But witnesses would add 35% to the writes of a cluster with coding 4:4, and more than double them with 1:1. |
| unless it is tied to either neighbour | Not built. The store keeps the latest witness of a set, so a slot that is collected twice, in two orders, could end with headers alone. |
| unless it is tied to the set before it | Chosen. The lowest set of each run always has a shred, whatever is written over what. |

If two unfinished versions share their first sets, a proof's shred may be of a set that both have. Its headers are what conflict.

**When a shred of an unopened slot is written.** Waiting for a sweep would spare honest slots a second signature check. But a clean stop would still forget a version, which is bug 189. It is written at once.

**How transports make up for a lost push.** Sending each proof again in turn needs no poll. By arithmetic, with a proof in every slot and eight sent a second, a node misses one in twelve. Full nodes would not take part either.
A poll asks for just what is lacking, and full nodes already answer it.

## What failed

- At first each untaken witness went straight to the store. `old_proofs_do_not_hold_up_a_new_block_on_a_slow_disk` failed, since a thousand of them stood before the block. They now go sixteen at a time, and yield to old proofs.
- A made-up chain through a gap left 539 witnesses where its test allows 350, since the sets that the ration of gaps refused came back as evidence. They now count only while half of that ration is unspent.
  406 were still left, because the store's answer to a comparison kept them too. It now does so only for slots that memory cannot judge.
- Shreds were also kept of slots that no known epoch governs. That was undone, and they wait in memory ([bug 882](bugs/882-a-restart-forgets-a-version-before-its-epoch.md)).
- Four nodes that caught up from one slow archive fell to 0.99 times the chain's speed. Showing no slot that a named root is about to pass gave 0.87, and was undone. Showing was not the cause: three seeds gave
  0.90 to 0.99 with it, and 0.79 to 0.88 without. A chunk that was downloaded again for one set held its peer's place for 2.5 s. It now goes 300 ms after its last read, which gave 1.21 to 1.34. With 800 ms it was 1.08 to 1.17.
- A former leader's two versions that outran an opening made a proof at once, which failed seed 42 of the random scenarios. A node now waits 4 s for the opening before it makes such a proof.

## The searches

`conflicting_sets_are_proved_everywhere_whoever_gets_them_and_when` draws the schedule, the lanes, whether leaders are listed, the loss, two versions, and who gets which sets by which route and when.
Between those come partitions, pauses, restarts, openings and roots. If any two headers that were handed out conflict, every node must end with a true proof that has a shred of each version, and with no other.
`conflicting_sets_of_a_recent_slot_are_reported_once_whoever_gets_them_and_when` does the same for transports. Each makes 400 runs, or `EVIDENCE_RUNS`.
