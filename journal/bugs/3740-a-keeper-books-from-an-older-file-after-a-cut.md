# Bug 3740: a keeper books from an older file after a cut at its start

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** A keeper that once started without its volume was cut off for 2.5 s at its next start. It then booked for a wiped leader with a false floor, which signed a slot twice. This is the rest of 3662.
- **Cause:** `review` takes the roll as called after 0.5 s without any answer, and the leader's request comes before the next round.
- **Fix:** The roll counts as called only with a quorum, and a keeper books for a leader only once two thirds of that leader's keepers have answered without objecting. A request that comes sooner waits, and has the silent members asked again within a second.
  The same mistake let such a keeper tell another that it was sound, 3 s after its start. It no longer does.
- **Tried in vain:** The quorum alone. A wiped leader of 55% and the keeper make one, as `roll.pml` shows.
- **Cost:** A keeper that has started must reach two thirds of a leader's keepers once, and not only the leader. [The times](../keepers-that-forget.md#the-leader-is-no-witness) are as before.
- **Tests:** `a_keeper_that_starts_on_an_older_file_books_nothing_until_the_leaders_keepers_have_answered`, `a_keeper_whose_roll_nobody_has_answered_tells_no_other_keeper_that_it_is_sound`, and `just bugs -k 3740`.
