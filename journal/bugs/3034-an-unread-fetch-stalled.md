# Bug 3034: a fetch that was left unread stalled if the peers forgot its block

- **Found by** an independent reading of the journal, as a cost of bug 1622.
- **Cause:** The answer lets go of its block when others need the room, and then waited without a limit to get it again.
- **Fix:** It ends with `UNAVAILABLE` if no peer sends the block within 20 s.
- **Test:** `an_answer_ends_with_an_error_if_its_block_does_not_come_back`.
- **What is left:** The client does not get the block. A node with bounded memory and no disk can keep only so many unread ones.
