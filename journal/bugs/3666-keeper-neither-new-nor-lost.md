# Bug 3666: a keeper was neither new nor lost, and booked nothing

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** Among stakes of 18%, 55% and 27%, with the last down, the second lost its file and never booked again.
- **Cause:** The leader's word was enough to deny that it was new, and too little for a witness.
- **Fix:** That of bug 3660. A keeper is also in doubt once over two thirds have answered, and half of the others among them know another file.
- **Tests:** `a_keeper_without_its_file_recovers_from_a_small_leader`, and `just bugs -k 3666`.
