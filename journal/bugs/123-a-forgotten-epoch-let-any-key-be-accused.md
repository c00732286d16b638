# 123. A forgotten epoch let any key be accused in a noted slot

## How it showed

A node had opened a skipped slot, and noted its leader. 70 epochs later one validator with 35% of the stake had it keep a proof against a key that was never a validator's.
Found by an independent tester of the fixes of bugs 80, 86 and 107, on real processes.

## Cause

A note did not say where it came from. One that stems from a wrong epoch must not bar the true leader's proof, so a note barred other keys only while the node had the epoch, and saw that it listed no leaders.

## Fix

A note says whether it is *sure*: it is the client's word, or its epoch names its last slot. A sure note bars other keys for ever. A slot has only its latest note, and a late epoch corrects or takes back those of the
openings that the node remembers. While the node has an epoch, a note that the epoch rules out counts for nothing.

What is left belongs to [bug 85](85-a-proof-against-a-key-that-did-not-lead.md). The note of a listed leader bars nothing if its epoch has no last slot, since it may be wrong, and barring would then lose a true report.
A note is not corrected if the node has forgotten the opening before the right epoch comes. Once that epoch is forgotten too, the note admits a marked proof against its key. If the client named the wrong key, it bars the right one.

## Tests

In `unproved_versions.rs`: `no_other_key_is_accused_in_an_opened_slot_although_its_epoch_is_forgotten`, `only_the_leader_that_the_client_named_last_is_noted` and
`a_late_epoch_takes_back_the_note_of_an_opening_that_it_contradicts`. `a_leader_that_was_noted_by_the_wrong_epoch_does_not_shield_the_true_one` guards against barring too much, and passed before.

## Cost

A client that names a wrong leader, and never corrects that, keeps its node from reporting the true one's equivocation in that slot, if it is skipped. Before, that ended when the epoch was forgotten.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `c98a642`, and attacked the fix. What it found there is bugs 163, 164 and 172.
