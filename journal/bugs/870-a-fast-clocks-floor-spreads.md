# Bug 870: a fast clock's floor spread

- **Found by** an independent test of the operator's tools.
- **Seen:** After a handover, neither host could sign for a day.
- **Cause:** A handover's floor is above every slot that was signed, even one of the far future.
- **Fix:** Such a handover is refused, so the validator goes on leading. The refusal names `--force`. Passing the signed slots on would have been lost in the spare's next wipe.
- **Test:** `a_host_that_has_signed_a_slot_of_the_far_future_does_not_hand_over_to_silence`
