# Bug 948: a signer on a full disk signed nothing

- **Found by** an independent test of the first fix.
- **Seen:** `f09f8360` had gone on.
- **Cause:** Each slot made a new file.
- **Fix:** Without space the record is written in place. A backup made in that time and put back in place is not noticed.
- **Test:** `tests/bugs/keys/signer_on_a_full_disk.py`
