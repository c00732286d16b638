# Bug 3538: a transport that served large blocks from a store passed its allowance of memory

- **Found by** an independent test of the clients.
- **Seen:** Two peers fetched 16 stored blocks of 32 MB at once, and the node took 324 to 397 MB where 271 were allowed.
- **Cause:** The node kept the store's answers for the latest eight slots, whatever their size.
- **Fix:** It keeps 64 MiB of them, or two slots if that is more, and drops the one that peers have left alone for longest. It does not ask the store for a slot that would push out an answer in use (`node/src/serving.rs`).
  The script's node now takes 205 to 231 MB, and reads its store 26 to 28 times where it was 43 to 47.
- **Tests:** `large_answers_of_a_store_are_kept_by_their_bytes`, and `just bugs -k 3538`.
- **Cost:** The script's fetches take 12.5 to 13.3 s, where they took 10.0 to 11.6. With blocks of over 4 MiB, fewer than 16 requests are open at once, so a store that answers side by side gains less from that.
