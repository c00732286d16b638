# Bug 1346: a signer misses its node's handover (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A first host shared a signer with one spare, and handed over to another that held the key itself. A plain `take-over` at the first spare then succeeded. Both spares were the validator in term 1, and the peer got a proof.
- **Cause:** A signer learns its node's term only when it connects. So its record still says that it has served the validator.
- **Fix:** None yet.
- **Test:** `keys/signer_misses_a_handover.py` is expected to fail.
