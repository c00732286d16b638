# Bug 1680: a signer confirmed a term that had ended

- **Found by** the author of the fix of bug 1432, by reading, and then shown on real processes.
- **Seen:** A spare took over, was backed up, and handed over to a host with another copy of the key. Restored from that backup, it was the validator again once its signer connected.
- **Cause:** The handover left the old term in the signer's record, whose report cleared the restored host's doubt. A record without a term did the same: it took the term from that very host, and reported it back.
- **Fix:** A handover enters its term as [hearsay](1432-a-term-that-was-only-heard-of-is-granted.md), and hearsay is not reported to a node that knows it already.
- **Test:** `a_signer_confirms_a_restored_spares_term_only_if_it_can_vouch_for_that`, seen to fail without the fix.
- **Cost:** A restored validator whose signer has lost its term too needs `take-over --force`.
