# Bug 1349: a forced term can be below one that a spare knows (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Two hosts had handed over and back, and the validator died in term 2. A third host was forced, in term 1. It then refused to hand over to the other spare, and said to stop the only validator.
- **Cause:** Without a signer, a spare hears of no other host's term, and numbers a forced one after the last that it knows.
- **Fix:** None yet.
- **Test:** `keys/forced_term_is_too_low.py` is expected to fail.
