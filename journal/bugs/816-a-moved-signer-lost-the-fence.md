# Bug 816: a moved signer lost the fence

- **Found by** an independent test of keys and spares.
- **Seen:** The fenced host led again.
- **Cause:** The term was in a third file, whose absence meant no takeover.
- **Fix:** It is in the shared record.
- **Test:** `the_term_goes_on_after_the_signers_have_moved`
