# Bug 1741: the runs of a streamed block are short

- **Found by:** a review of [the weakened tests](751-weakened-tests-of-overload.md).
- **How it shows:** With 16 sets for each tree, the relays' mean run is not a fifth longer than with one. `181e39f5` lowered the test's bound to fit.
- **Cause:** That commit puts it down to the test's network, which delivers each packet by itself, so that an idle relay sends the first of a run alone. It was not measured on real processes.
- **Fix:** [Bands](../bands.md) double the runs, so a first shred that leaves alone counts for less.
- **Test:** `the_runs_of_a_streamed_block_are_a_fifth_longer_than_by_chance`.
