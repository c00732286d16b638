# Bug 1561: a node leaves a used key marked as new

- **Found by** a review of [bug 1341](1341-a-used-key-passes-for-new.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** If a node signs with a key whose directory of records it cannot write, a later signer can take that key for unused, and sign a slot again.
- **Cause:** A node adds its cluster to the note `other-clusters` only if it may write there.
- **Fix:** A directory that the node may not enter counts as one with records, and no longer as absent. A node changes or removes the note before it writes its record.
  If it cannot, it does not start, and the command that it asks for removes the note too.
- **Test:** `just bugs -k 1561` runs both cases, which fail without the fix: a directory that is closed to the node, and a read-only one whose record is then lost.
- **Cost:** A node whose key has a closed `KEY_FILE.slots` does not start until that command is run, as was so for a read-only one. A key without that directory needs nothing.
  A node whose record was written for `7af1a356` still starts, so that the upgrade stops no validator. Its operator must remove the note, as the upgrade steps say.
