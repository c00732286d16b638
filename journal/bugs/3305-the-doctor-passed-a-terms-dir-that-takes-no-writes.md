# Bug 3305: the doctor passed a `terms_dir` that takes no writes

- **Found by** an independent test of the operator's tools.
- **Seen:** Every check said `ok`. The node then booked nothing, and a peer could not sign.
- **Cause:** No check looked at that directory.
- **Fix:** If slots follow consensus and a member books, the doctor checks that the directory is named, and can be written or made. It fails if the node keeps another's slots, and otherwise warns.
- **Tests:** `the_doctor_fails_a_keeper_that_cannot_write_its_terms_dir`, and `just bugs -k 3305`.
