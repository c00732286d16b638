# 3262. Validators that had left shrank a reader's queue of votes

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** After an epoch of 1,002 members, a node with two lost over 460 of a burst of 500 votes.

**Cause.** The queue was divided by every index that had ever been handed out.

**Fix.** It is divided by the validators that are heard. They are counted when the cluster changes, and once a second.

**Tests.** `validators_that_have_left_take_no_part_of_a_readers_queue_of_votes`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** One pass over the validators each second in which votes come.
