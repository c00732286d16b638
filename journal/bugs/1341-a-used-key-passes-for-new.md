# Bug 1341: a used key passed for new

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A signer signed a slot again after `rsync -a --delete` from a backup of the unused key. So did one whose key had signed from a read-only mount.
- **Cause:** The note `other-clusters` went on saying that the key had never signed.
- **Fix:** Before a signer signs, it adds its cluster to the note, which makes that a new file. A signer that cannot do so does not start until the note is removed. Removing it at the first use would have stopped a second cluster's signer.
- **Test:** `neither_an_idle_signers_record_nor_the_note_of_a_new_key_stands_in_for_a_lost_shared_record`, and `just bugs -k 1341`.
- **Cost:** Two syncs at a cluster's first start, and one `rm` before a new key's own directory is made read-only.
- **Limit:** A node that holds the key adds its cluster only if it may write there.
