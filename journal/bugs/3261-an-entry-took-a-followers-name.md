# 3261. An entry that listed a follower's key took its name and its messages

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** A node without the follower's secret read a message to it, and sent under its name.

**Cause.** Validators' keys and followers' transport keys share one space of names. The validator won, although an entry only states its `key`.

**Fix.** An entry counts for nothing while a neighbour has proved its `key`, unless that is also its transport key.

While the follower is not attached, the node knows of no such follower, and the name is the entry's. Only a proof of possession in the ledger can prevent that, which the threat model now says.

**Tests.** `listing_a_followers_key_as_ones_own_gains_neither_its_messages_nor_its_name`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A validator that runs a follower under its own `key`, beside a host with another transport key, is known to that follower's upstream as the follower.
