# Bug 787: a takeover that was held up undid later ones

- **Found by** an independent test of keys and spares.
- **Seen:** A stalled `take-over --from` deposed a later host.
- **Cause:** `HandOver` raised any bid's number.
- **Fix:** A bid that has not seen the present term, and was made before it began, is refused.
- **Test:** `a_bid_that_was_held_up_deposes_no_later_host`
