# Bug 1282: a mover without the epoch stays deaf (open)

- **Found by** the author of the fix of [1032](1032-a-late-mover-stayed-deaf.md), of which this is the rest.
- **Seen:** A validator is cut off as an epoch changes its port, and lacks that epoch. It hears no vote until it is given that.
- **Cause:** It announces where it still is only if it knows of an epoch that moves it.
- **Tried and undone:** A node that stood still asked one member a second where that had it, and announced itself at the lowest rank if told of another address.
  Both tests passed. But the former host of a validator that an epoch has moved is in the same state, and took the true host's traffic (1523).
  A further try must have the members keep to a listed address for as long as that answers, and must not show the true host a twin.
- **Test:** `a_validator_that_lacks_the_epoch_that_moves_it_is_found_where_it_still_is` and its sibling for the clock are expected to fail.
