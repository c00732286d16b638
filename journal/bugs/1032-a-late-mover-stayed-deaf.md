# Bug 1032: a late mover stayed deaf

- **Found by** an independent test of the network.
- **Seen:** With slots by consensus, a validator missed the votes before an epoch gave it another port, and never heard anything again.
- **Cause:** Its peers sent to the new port. It would have opened that once its engine opened a slot of the epoch, which waited for their votes.
- **Fix:** While no slot has been opened for 2 s and a later epoch lists it elsewhere, it announces where it is (M6).
  Opening the later port early was rejected: another node of the machine may still have or need it.
- **Test:** `a_validator_whose_client_has_missed_the_epoch_that_moves_it_is_found_where_it_still_is`, seen to fail without the fix.
- **Cost:** A mover's notices, during such a stall.
