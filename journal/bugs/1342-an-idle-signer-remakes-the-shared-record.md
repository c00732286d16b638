# Bug 1342: an idle signer remade a lost shared record

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** With the shared record lost, one signer signed a slot that another had signed.
- **Cause:** A signer's own record stood in for the shared one, although it has neither the other signers' slots nor the term.
- **Fix:** That rule is removed. Only the operator's line, or the note of an unused key, begins a shared record. So `migrate --signer` now always writes one, unless the path is read-only.
- **Test:** `neither_an_idle_signers_record_nor_the_note_of_a_new_key_stands_in_for_a_lost_shared_record`, and `just bugs -k 1342`.
- **Cost:** A key's only signer also waits for the operator if the shared record is lost.
