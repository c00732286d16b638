# Bug 892: the floor of now failed at a spare

- **Found by** a review of the first fix.
- **Seen:** By reading: `allow-signing --now` would wait 10 s and fail.
- **Cause:** No member tells the time to a node that stands by.
- **Fix:** Such a node goes by its own clock, since a takeover raises its floor anyway.
- **Test:** `a_spare_that_stands_by_takes_the_floor_of_now_although_no_peer_tells_it_the_time`
