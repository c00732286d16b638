# Bug 1341: a used key passes for new (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** After `rsync -a --delete` from a backup of the unused key, the signer started without a word and signed a slot again. So did a key that had signed from a read-only mount, once it was writable and `--record` was left out.
- **Cause:** The note `other-clusters` keeps its stamp and still says `none` after the key has signed. It does not name the clusters that have had a record.
- **Fix:** None yet.
- **Test:** `keys/used_key_passes_for_new.py` is expected to fail.
