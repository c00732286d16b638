# Bug 3530: a damaged copy in a store hid a sound one

- **Found by** an independent test of the clients.
- **Seen:** A store answered with a copy that had one flipped bit, and then a sound one. It was asked 15 times in 20 s, and the peer never got the block.
- **Cause:** The node took the first set with the wanted id, and checked it only afterwards.
- **Fix:** It takes the first whose signature and coding are right (`node/src/serving.rs`).
- **Tests:** `damaged_copies_in_a_store_do_not_hide_a_sound_one`, and `just bugs -k 3530`.
- **Cost:** A set of which the store gave several copies is coded once more. With one copy nothing changes.
