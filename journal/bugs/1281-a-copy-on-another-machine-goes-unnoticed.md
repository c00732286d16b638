# Bug 1281: a copy on another machine goes unnoticed

- **Found by** the author of the fix of [1104](1104-a-copied-node-left-the-word-that-nothing-is-final.md), of which this is the rest.
- **Seen:** One node runs in a copy of the folder of `kestrel init`, from where it cannot reach the original. Another's first start in the original takes it that no block is final.
- **Cause:** `kestrel init` left a file that said so. The original folder is the same, byte for byte, whether or not a copy was made, and a node hears nothing while the copy's node is down.
  That is exactly the input of a new cluster's first node, so no rule can tell the two apart. Bugs 360, 711 and 1104 each added one.
- **Fix:** The file is gone, with those three rules. Every node waits to be told the root, and the quick start says `kestrel set-root --none`.
  That command now waits for a node that is starting, so that the printed lines can be pasted at once.
- **Cost:** One more line at a launch. It had been called impossible only because the quick start was taken as fixed.
- **Test:** `a_first_start_is_not_ready_until_it_is_told_the_root`. It replaces the four tests of the file's rules, and demands more: no first start is ready by itself.
