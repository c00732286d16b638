# Bug 871: a handover from a full disk left both hosts standing by

- **Found by** an independent test of the operator's tools.
- **Seen:** The old host stood by, and gave no ticket.
- **Cause:** It stood by before it knew that it could store the term.
- **Fix:** It tries its record of terms first, and does not wait for its log.
- **Test:** `a_handover_is_refused_while_either_host_cannot_write_its_record_of_terms`, and its script
