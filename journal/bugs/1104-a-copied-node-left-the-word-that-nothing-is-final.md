# Bug 1104: a copied node left the word that nothing is final

- **Found by** a review of the fix of bug 711.
- **Seen:** While a node ran in a copy of the folder of `kestrel init`, another's first start in the original was ready with no root named.
- **Cause:** A node removes only the shared note beside its own folder.
- **Fix:** A launch note names the folder that it was written in. A node that first starts elsewhere removes its cluster's shared note there.
- **Test:** `a_node_that_starts_in_a_copy_of_the_cluster_ends_the_word_that_no_block_is_final`, seen to fail without the fix.
- **Cost:** The nodes that stayed then need `set-root --none`. A copy in a container, which cannot see the original, is still not noticed.
