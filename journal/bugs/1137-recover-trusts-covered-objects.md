# Bug 1137: `recover` trusted the objects that its checkpoint covers

- **Found by:** the search through restored backups, at seed 1194.
- **How it showed:** A block that was stored twice read as damaged after a recovery, although its earlier copy was sound. Nothing was removed, and `archive adopt` found that copy.
- **Cause:** Unless it knew of a loss, a recovery read no object before a sound checkpoint.
- **First fix:** The index marked each segment in which a block was mended, or was stored again after being dropped, and a recovery read only the blocks of those. That spared each restore a download of the whole history.
  But an index of `f09f8360` has no marks, nothing says which release wrote an index, and a drop was remembered only for the next 4,096.
- **Fix:** The marks are gone. A recovery checks every object against its digest, reads every block in the folder, and starts again from the first segment if any is damaged.
  `kestrel recover --quick` trusts the checkpoint instead, which is enough to correct a validator file.
- **Also weighed:** Always replaying from the first segment reads as much, but rewrites the whole index even if nothing is damaged.
- **Test:** `only_a_recovery_that_trusts_the_checkpoint_misses_an_earlier_copy_that_the_index_knows_nothing_of`, and `just bugs -k 1137`, in which `f09f8360` archives both copies.
  The search through backups no longer needs an adoption to make up for a damaged object.
- **Cost:** A recovery downloads the history once, and twice if it finds damage.

## A copy that was pruned in between

A block that was archived, pruned, stored again and then damaged stayed damaged, even after an adoption, since `is_worse` compares only held copies.
A recovery now remembers where each dropped copy was. At its end it mends from those the held blocks that cannot be read, which costs a read of each block that was stored again.
`a_copy_that_was_archived_and_then_pruned_makes_up_for_a_later_one` shows that. It also showed that a first version lost the chain once the index was gone too, so the log is now told of those blocks again.
