# Bug 1342: an idle signer remakes a lost shared record (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** One signer signed slot 1, and a second with its own `--record` slot 5. With the shared record lost, the first started without a word and signed slot 5 again.
- **Cause:** A signer's own record stands in for the shared one, although it lacks what others have signed since. That is the usual state of a spare's signer.
- **Fix:** None yet.
- **Test:** `keys/idle_signer_remakes_the_shared_record.py` is expected to fail.
