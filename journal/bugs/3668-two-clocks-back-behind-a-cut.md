# Bug 3668: two clocks of four went back behind a short cut, and a slot was signed twice

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** The leader and one keeper restarted 4.5 s behind, out of the others' reach.
- **Cause:** The keeper went by its own clock after 0.5 s without an answer.
- **Fix:** It books only once over two thirds have told the time, or after 9 s, when its bar no longer depends on that.
- **Cost:** After a cut that ends within those 9 s, it may take another second to ask again.
- **Tests:** `on_the_clock_a_keeper_that_has_started_books_only_once_two_thirds_have_told_the_time`, and `just bugs -k 3668`.
