# Bug 1281: a copy on another machine goes unnoticed (open)

- **Found by** the author of the fix of [1104](1104-a-copied-node-left-the-word-that-nothing-is-final.md), of which this is the rest.
- **Seen:** One node runs in a copy of the folder of `kestrel init`, from where it cannot reach the original. Another's first start in the original takes it that no block is final.
- **Cause:** The original folder is then the same as at a true launch.
- **Fix:** None was built. To ask the peers tells nothing while they are down, and a cluster's first node must be ready alone.
  To refuse the copy would stop every cluster that is spread over machines, and to drop the note would break the quick start of `f09f8360`.
- **Test:** `a_copy_that_cannot_reach_the_original_folder_ends_the_word_that_no_block_is_final` is expected to fail.

## Why there is no fix that keeps the quick start

A node's first start reads the original folder, which a copy out of reach cannot change, and hears nothing while the copy's node is down or cut off.
That is exactly the input of a new cluster's first node. So either both take it that no block is final, or the quick start needs `set-root --none`.
