# Bug 944: an interrupted handover outlived a forced takeover

- **Found by** an independent test of the first fix.
- **Seen:** Two hosts were the validator in term 1.
- **Cause:** The old host's answer never lapsed.
- **Fix:** It lapses when another spare asks, which is when the operator is told to use force. Bug 893 is what is left.
- **Test:** `an_interrupted_handover_lapses_once_another_spare_has_asked`
