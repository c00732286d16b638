# Bug 1360: a test of starts raced with live slots

- **Found by:** CI, which failed `an_empty_disk_catches_up_to_a_cut_or_starts_from_it`.
- **How it showed:** A wiped node that was started from a cut returned the block of slot 0, where the test expected `OUT_OF_RANGE`. The block was the right one.
- **Cause:** The test was wrong. On a fast machine the node came back within a second of the blocks, while their slots were live, and its peers sent them again
  unasked: it counted ten rebuilt sets and no request. D7 has a start keep the ancestors that it finds.
- **Wrong guesses:** That the node fetched the chain before the start was named, but a wait of 3 s there made the test pass. That it fetched the parent while the
  start was being written, but the planner asks for nothing before an awaited start. Load hides this race, so the usual stress never showed it.
- **Fix:** The test restarts the peers first, which ends their live slots. Its assertions are the same. The guide now states the rule of D7.
- **Cost:** None in the product.
- **Test:** With a raised priority, folders in memory and only the start's half of the test, an ancestor came in 10 runs of 75. With the restart it came in none of 75.
