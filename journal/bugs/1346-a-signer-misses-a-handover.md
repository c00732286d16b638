# Bug 1346: a signer missed its node's handover

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A first host handed over to a spare that held the key itself. A second spare, which shared the first host's record, then took over beside that.
- **Cause:** A signer learned its node's term only when it connected.
- **Fix:** A host that hands over tells its signer at once (`Signer::note_handover`, `is_from_old_host`), whose record then fences nobody. The handover does not wait for the answer, since it is the way out when the signer is down.
- **Test:** `a_record_does_not_fence_a_host_with_another_signer_to_which_its_own_has_handed_over`, and `just bugs -k 1346`.
- **Cost:** A new field. A signer that does not know it sees an ordinary claim of the successor's term.
- **Limit:** A signer that is dead or cut off learns nothing until it connects. That is what is left of [bug 1280](1280-a-running-signer-fences-a-key-that-has-moved.md).
