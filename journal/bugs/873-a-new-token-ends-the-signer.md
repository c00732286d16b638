# Bug 873: a new token ended the signer

- **Found by** an independent test of the operator's tools.
- **Seen:** The signer exited if its copy of the token came a second late.
- **Cause:** A refused token was always final.
- **Fix:** A signer that has been connected keeps trying.
- **Test:** `a_signer_waits_for_its_copy_of_a_new_token`
