# Bug 1621: fetches use up a full node's memory (open)

- **Found by** an independent test of the clients, on real processes at `7af1a356`.
- **How it shows:** One connection makes 192 calls of `FetchBlock` at once, for stored blocks of 8 MB, and reads the answers in order. The node goes from 27 MB to 1,561 MB.
  The same calls of `GetBlock` take it to 104 MB.
- **Cause:** At a full node, `fetch_block` reads the whole block into memory before the answer begins. The bounds from [bug 141](141-stalled-readers-with-the-token.md) cover only `GetBlock` and `GetBlocks`.
- **Fix:** None was tried.
- **Test:** `library/fetches_use_up_the_memory.py`, which is expected to fail.
