# Bug 3481: one bad bit in a signer's record let it sign a slot twice

- **Found by** an independent test of damaged data, on real processes.
- **Seen:** A record's `125` became `124`. A second signer, or one with a read-only key, started and signed slot 125 again.
- **Cause:** The stamp named the file, and did not cover its text.
- **Fix:** `Record`, in `kestrel-node`, adds a checksum of the stamp and the text. Both records, the note of a new key, a keeper's head and the note of unused bookings use it. Records of 0.3.0 still open.
- **Cost:** A signer of 0.3.0 takes a new record for a copy, and refuses. That was bug 3667.
- **Tests:** `no_flipped_bit_passes_another_text_for_the_one_that_was_written`, `a_second_signer_does_not_start_on_a_record_whose_slot_has_lost_a_bit`, and `just bugs -k 3481`.
