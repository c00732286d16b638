# Bug 1137: `recover` trusted the objects that its checkpoint covers

- **Found by:** the search through restored backups, at seed 1194.
- **How it showed:** A block that was stored twice read as damaged after a recovery, although its earlier copy was sound. Nothing was removed, and `archive adopt` found that copy.
- **Cause:** Unless it knew of a loss, a recovery read no object before a sound checkpoint.
- **Fix:** The index marks each segment in which a block was mended, or was stored again after being dropped. A recovery reads the blocks of those segments, and starts again
  from the first segment if one is damaged. The mark is an entry that `f09f8360` never looks up, so the format stays. Reading every object needs no mark, but each restore would then download the whole history.
- **What is left:** An index that an earlier release wrote has no marks, until a recovery rebuilds it. A drop is remembered only for the next 4,096.
- **Test:** `a_recovery_makes_up_for_a_damaged_object_that_the_checkpoint_covers`, which was expected to fail before.
- **Cost:** 48 bytes of the index for each such segment, whose blocks every recovery reads. Each completed block is looked for among those drops.

## A copy that was pruned in between

A block that was archived, pruned, stored again and then damaged stayed damaged, even after an adoption, since `is_worse` compares only held copies.
A recovery now remembers where each dropped copy was. At its end it mends from those the held blocks that cannot be read, which costs a read of each block that was stored again.
`a_copy_that_was_archived_and_then_pruned_makes_up_for_a_later_one` shows that. It also showed that a first version lost the chain once the index was gone too, so the log is now told of those blocks again.

## Why the rest stays open

Without marks, only the whole history shows which blocks have two copies. Nor does an index say whether a release with marks has written all of it, so every recovery would have to download everything.
`kestrel archive adopt` does just that.

`just bugs -k 1137` is expected to fail. It has `f09f8360` archive both copies, and its control has this release do so.
