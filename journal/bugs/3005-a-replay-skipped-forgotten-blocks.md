# Bugs 3005 and 3014: a replay skipped forgotten blocks, and the empty slots after them

- **Found by** [the attempt to break forgetting](../breaking-forgetting-and-messages.md), and again by an independent check of a record of clients' calls.
- **Seen:** A subscription from slot 0 began at the first kept block without an error, so an engine could execute from the middle of the chain. One from the slot of the last forgotten block left that
  block out. And the empty slots between that block and the first kept one were never replayed as missing.
- **Cause:** A node that has forgotten followed the rules of a late joiner, whose client knows where it has joined.
- **Fix:** If the start's parent is forgotten, a replay from before that block fails, even from slot 0 or from a cut without tips. A late joiner that has not forgotten its start's parent is unchanged.
  A replay judges the slots from that parent on.
- **The hard case** is the parent's own slot. It may be the last root that the client saw, which must work, or the next block that it needs, which must not pass in silence. The request is the same.
  The node knows that block's id, so it replays its `rooted` alone. The first client takes that for a repeat, and the second fails to read the block. A cut names the id, and gets no such event.
- **Tests:** `no_replay_passes_over_a_forgotten_block_in_silence` and `the_empty_slots_between_the_last_forgotten_block_and_the_start_are_replayed_as_missing`.
  The explorer's model now demands both.
- **Cost:** A client that subscribed from slot 0 to get whatever a forgetting node has must subscribe from its start.
