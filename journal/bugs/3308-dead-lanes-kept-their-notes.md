# Bug 3308: the disk of a node that forgets grew while lanes were dead

- **Found by** an independent test of the operator's tools.
- **Seen:** With seven of eight lanes dead, the index grew by about 400 bytes for each lane and slot.
- **Cause:** Each opening writes a note of its leader. A lane forgets only up to its own root, so a dead lane kept every note.
- **Fix:** A note goes once any lane has forgotten beyond its slot, unless that slot has a proof, a witness or a fork.
- **Test:** `the_notes_of_a_lane_without_blocks_are_forgotten_unless_their_slots_have_evidence`.
- **Cost:** While a lane lags, a checkpoint and a step of the sweeper read up to 4,096 of its witnesses. A proof that comes after such a note and its opening are gone does not have its leader confirmed.
