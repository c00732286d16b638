# Bug 1282: a mover without the epoch stayed deaf

- **Found by** the author of the fix of [1032](1032-a-late-mover-stayed-deaf.md), of which this is the rest.
- **Seen:** A validator was cut off as an epoch changed its port, and lacked that epoch. It never heard a vote again.
- **Cause:** It announced where it still was only if it knew of an epoch that moved it.
- **Fix:** A node that stands still asks one member a second where that has it, and announces itself if told of another address (M6). That announcement ranks below every other, so a forgotten host takes no mover's traffic.
  Announcing on silence alone was rejected: idle transports hear nobody, and each would exchange datagrams with every member in every round.
- **Test:** `a_validator_that_lacks_the_epoch_that_moves_it_is_found_where_it_still_is`, seen to fail without the fix, and its sibling for the clock. It was not run on real processes.
- **Cost:** Up to four short datagrams a second for each node that stands still, unless the set is fixed.
