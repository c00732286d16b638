# Bug 1527: a lost record undoes giving way

- **Found by** an independent test of the fixes of signing, from their author's lead.
- **Seen:** As in bug 1521, but the spare had lost its directory of terms. It signed again, and the peer got a proof.
- **Cause:** The data folder has only the doubt, and not that the host has given way, so the signer's report clears it.
- **Fix:** The log's instructions say so too, in the key `term_notes`, which older builds ignore. A start goes by either, so a record that could not be replaced does not undo it.
- **Test:** `a_signer_that_knows_only_the_earlier_term_does_not_undo_giving_way`, and `just bugs -k 1527`, which fails without the fix.
- **Cost:** None.
