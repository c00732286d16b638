# Bug 380: a block is refused after the links have mended (open)

- **Found by** the scenario `overloaded`. [Earlier changes](../turns.md) made it rare on that scenario's seeds.
- **Test:** `no_block_is_refused_once_links_that_were_far_too_slow_have_mended` (marked). On seed 2 a block is refused at once, three slots after links of 20 Mbit/s have mended.
- **Cause:** The refusal says that the leader has yet to send its earlier blocks. Why those still wait on mended links was not traced.
- **Tried:** Nothing new, for want of time.
