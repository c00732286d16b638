# Bug 3662: a keeper with an older file booked before it heard of the later one

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** It had once started without its volume. Restarted with it, it answered a waiting leader at once, and a slot was signed twice.
- **Cause:** Answers waited only for the disk, and not for the roll call.
- **Fix:** They wait for both, and are dropped if the keeper falls into doubt. It answers no `Recall` meanwhile.
- **Cost:** After a start, the first answer takes a round trip and 10 ms longer, or 0.5 s if a member is down. A keeper that hears no witness in that time still books.
- **Tests:** `a_keeper_gives_no_answer_before_its_peers_could_tell_of_a_later_file`, and `just bugs -k 3662`.
