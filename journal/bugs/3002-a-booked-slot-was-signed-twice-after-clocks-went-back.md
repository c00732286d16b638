# Bug 3002: a booked slot was signed twice after two clocks went back

- **Found by** [an attempt to break bookings](../breaking-bookings.md), and shown again by an independent check of the clients' record.
- **Seen:** One keeper of three restarted. Its clock and the wiped leader's went back 15 s, and the slot was booked and signed again.
- **Cause:** The keeper lowers its bar after a large step, since it may have booted on a fast clock. And the keeper with the right time, which had missed the first booking, booked a slot that was long over.
- **Fix:** No keeper books a slot that has been over for 2.9 s. That leaves small steps, so a keeper that starts also [takes the time from its peers](../keepers-that-forget.md#on-the-clock).
- **Cost:** A keeper whose clock is over 4 s fast books nothing. After a step back, a keeper that has just started idles one slot longer.
- **Left:** Two thirds of the keepers' clocks can still go back together. Between two validators that is one clock.
- **Tests:** `on_the_clock_a_step_back_of_a_keeper_that_restarts_and_of_the_leader_frees_no_slot`, and `just bugs -k 3002`.
