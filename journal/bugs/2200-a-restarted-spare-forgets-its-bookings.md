# Bug 2200: a keeper that runs on its spare forgets its bookings at every restart

- **Found by** reading, in [the attempt to break bookings](../breaking-bookings.md). No release has it.
- **Seen:** Under consensus, a validator ran on its spare, and booked slot 2 for a peer. It was restarted with all its files. The peer, wiped and given a false floor, then signed slot 2 again.
- **Cause:** The keeper's file was named after the key under which the process starts. For a spare that is a random one, so each process began a new file, and left the old ones behind.
- **Fix:** The file is named after the validator's key. A first host's file keeps its name.
- **Why the searches missed it:** Those in virtual time hand the keeper its lines, and never name a file. On real processes, no keeper had both failed over and restarted.
  The random search that has such a keeper missed it too, in three runs, since two sound keepers of three hide it unless they are split.
- **Test:** `a_keeper_that_runs_on_its_spare_keeps_its_bookings_through_a_restart`, and `just bugs -k 2200`.
