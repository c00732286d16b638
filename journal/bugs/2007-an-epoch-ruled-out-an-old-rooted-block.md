# Bug 2007: an epoch could rule out an old rooted block

- **Found by** a review of reworded promises. [Bug 847](847-the-documents-contradicted-each-other.md) had narrowed the proto to fit the code.
- **Seen:** An epoch was compared with the first rooted block in its new slots, and with the 4,096 in memory. One that contradicted any other was accepted.
  By the code there was a second hole: if the epoch began before a late joiner's start, no stored block was compared at all.
- **Cause:** The ledger has no disk, and its caller looked up one block.
- **Fix:** The caller walks the index on the read thread, 1,024 blocks at a time, so neither packets nor other reads wait for a long chain. It tells the ledger which stretch of each lane it has compared.
  The ledger takes the epoch only if those stretches and its memory cover all rooted blocks. If the chain has outgrown them, at its root or by filling in, the caller compares the new parts and asks again.
- **Also weighed:** Sending the blocks to the ledger would put work on the packet thread in proportion to the chain. A single walk is not enough, since a node that catches up roots 4,096 blocks in half a second.
- **Not changed:** A follower that takes its epochs from a trusted upstream compares only those in memory. The upstream has compared the same final chain.
- **Cost:** Only an epoch that comes over 4,096 blocks late reads anything.
- **Test:** `an_epoch_is_refused_whichever_rooted_block_it_rules_out`, and `an_old_epoch_is_taken_only_once_every_rooted_block_that_has_left_memory_has_been_compared`.
