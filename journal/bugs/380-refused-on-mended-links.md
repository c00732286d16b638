# Bug 380: a block is refused after the links have mended (open)

- **Found by** the scenario `overloaded`. [Earlier changes](../turns.md) made it rare on that scenario's seeds.
- **Test:** `no_block_is_refused_once_links_that_were_far_too_slow_have_mended` (marked). On seed 2 a block is refused at once, three slots after links of 20 Mbit/s have mended.
- **Cause:** The measured capacity only doubles every 400 ms, so it takes three slots to rise from 1.5 to 20 MB/s. On seed 2 one leader has three of the first four slots. The first block is still leaving and the second waits, so the third passes the bound on overdue bytes.
  On seed 4 the first block is refused 1.1 s after the mending, with no more than 1.8 s left to send it.
- **Tried:** No change. A faster rise would lengthen the queue that ends it, and a longer wait would add to bug 739 and to the memory.
