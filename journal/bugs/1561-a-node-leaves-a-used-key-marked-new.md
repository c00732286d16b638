# Bug 1561: a node leaves a used key marked as new (open)

- **Found by** a review of [bug 1341](1341-a-used-key-passes-for-new.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** If a node signs with a key whose directory of records it cannot write, a later signer can take that key for unused, and sign a slot again.
- **Cause:** A node adds its cluster to the note `other-clusters` only if it may write there.
- **Fix:** None was tried.
- **Test:** `tests/bugs/keys/node_leaves_a_used_key_marked_new.py` (`just bugs -k 1561`), which is expected to fail. A node that may not enter the directory signs and leaves no record at all, so nothing need be lost. With `--read-only` the node demands a record, and the slot is signed twice once that is lost.
