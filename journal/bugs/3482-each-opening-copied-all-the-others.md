# Bug 3482: each opening copied all the others

- **Found by** an independent test of damage and limits.
- **Seen:** With four shards and over 400 openings a second, a node grew from 48 MB to over 480.
- **Cause:** Each opening sends every shard a view that shares the lane's openings, so the next opening copied all 16,384 of them. An idle shard keeps its views for 500 ms.
- **Fix:** The openings are kept in runs of 64 that copies share, so an opening copies a few runs and the list of them. It also no longer looks up each live slot in the table.
- **Tests:** `an_opening_copies_few_of_the_openings_that_an_earlier_copy_holds`, which fails without the fix, and a comparison of the new map with an ordinary one.
- **Cost:** None. With 16,384 openings at 100 a second, an opening takes 6 µs against 266 to 454 while a copy is held, and 1.2 against 10 to 13 otherwise. Asking whether a slot is live takes about 40 ns against 100 to 150. Those are three runs each on a busy machine. The script's node grows from 50 to 68 MB at 840 openings a second.
