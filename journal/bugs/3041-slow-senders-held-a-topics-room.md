# 3041. A few slow senders held all of a topic's room (reduced)

**Found by** a reading of the threat model, at `c58a1831`.

**How it showed.** Eight validators that each send two bodies of 16 MiB slowly keep all long messages out of a topic, for up to 10 minutes at a time.

**Cause.** A body holds its whole room from its head on, however slowly it comes.

**Fix.** A sender is slow once a body has kept its room waiting for 15 s, and for 10 minutes after that (`messages/src/room.rs`). Slow senders' bodies may fill three quarters of the room, and wait for one another beyond that.
A body that turns out slow when that part is full is dropped, if another waits for room. The time for which the receiver holds a body back does not count. The same goes for short messages, for followers, and for answers.

**Tests.** `slow_senders_that_hold_all_of_a_topics_room_make_way_for_a_prompt_one`, `validators_that_never_finish_a_body_keep_out_a_prompt_one_only_briefly`, and for the opposite fault `slow_senders_beyond_their_part_lose_one_body_at_most_and_all_finish`.

**Cost.** While 192 MiB of slow bodies are arriving for one topic and the rest is taken too, an honest sender that turns out slow loses its connection once. Its calls are made again, or fail as perhaps delivered if their bodies had been written.

**Not used.** A shorter patience for all would fail slow honest senders again and again. Charging only the bytes that have come does nothing against one that holds back the last.

**What is left.** Each further pair of validators can hold the last quarter for 15 s, so about eighty can hold it all the time. The marked test is `a_hundred_such_validators_keep_it_out_no_longer`.
Sixteen followers that leave their answers unread can still keep out other followers' questions.
