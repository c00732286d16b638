# 2643. A forgotten block was called missing

- **Found by** the explorer, in seed 1108143562397 at `ad204970`: "calls a slot before its start missing". No release has forgetting.
- **Cause:** opening an old slot asks the store for the first rooted block from that slot on, and the node called the slot missing if that was of a later one. A `ForgetBefore` can fall just before that lookup,
  while the ledger still has the earlier start. The answer is then the new start, whatever the slot had. The seed's slot happened to be a skipped one, but by the code a slot with a final block would have been told `Missing` in the same way.
- **Fix:** the slot is missing only if that block's parent is before it, as the lookup in memory has always demanded.
- **Test:** `an_old_slot_whose_block_the_store_has_just_forgotten_is_not_called_missing`, which was not run without the fix. The seed passes with it.
