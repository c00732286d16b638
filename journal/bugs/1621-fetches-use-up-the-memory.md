# Bug 1621: fetches use up a full node's memory

- **Found by** an independent test of the clients, on real processes at `7af1a356`.
- **How it shows:** One connection makes 192 calls of `FetchBlock` at once, for stored blocks of 8 MB, and reads the answers in order. The node goes from 27 MB to 1,561 MB.
  The same calls of `GetBlock` take it to 104 MB.
- **Cause:** At a full node, `fetch_block` reads the whole block into memory before the answer begins. The bounds from [bug 141](141-stalled-readers-with-the-token.md) cover only `GetBlock` and `GetBlocks`.
- **Fix:** Such calls hold whole blocks only up to 64 MiB in all. A further one reads the headers, which the first part must have, and then the bytes as its client takes them.
  A first fix read every block so, on a place among the other reads, and caused bugs 1780 and 1781.
- **Test:** `library/fetches_use_up_the_memory.py`. The peak fell from 1,571 MB to 104.
- **Cost:** A block beyond that room is read twice. If it is pruned meanwhile, the call ends with an error, as for `GetBlock`.
