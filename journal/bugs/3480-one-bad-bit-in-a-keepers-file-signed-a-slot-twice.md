# Bug 3480: one bad bit in a keeper's file let a slot be signed twice

- **Found by** an independent test of damaged data, on real processes.
- **Seen:** A bit flipped in one keeper's file. The keeper restarted, said nothing, and booked the slot for a wiped leader's next process.
- **Cause:** Lines had no checksum, and any that made no sense was skipped as a torn end. The keeper then rewrote the file, which removed the trace.
- **Fix:** A *head* beside the file has the length and the hash of all that an answer has rested on. It is a `Record`, like a signer's. Nothing is believed of a file that differs from it, so damage
  upwards bars no slot either. The keeper says so, and [learns from its peers](../keepers-that-forget.md), or from the operator's `bar SLOT`.
- **Not chosen:** A checksum on each line cannot tell a damaged last line from a torn one, nor notice a file that is cut short or written over by its backup. And 0.3.0 would skip every such line after a way back.
- **Cost:** A booking takes three syncs at a keeper, where it took one. The page above has the times.
- **Left:** A file of 0.3.0 has no head. A line that makes no sense is noticed in it, and a changed digit is not. The first start gives it a head.
- **Tests:** `nothing_is_believed_of_a_file_that_has_a_flipped_bit_or_is_cut_short`, `a_backup_that_comes_back_is_in_doubt_however_it_was_made`,
  `a_keeper_whose_file_is_damaged_says_so_and_learns_its_bookings_again`, and `just bugs -k 3480`.
