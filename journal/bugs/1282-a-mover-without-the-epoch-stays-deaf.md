# Bug 1282: a mover without the epoch stays deaf

- **Found by** the author of the fix of [1032](1032-a-late-mover-stayed-deaf.md), of which this is the rest.
- **Seen:** A validator is cut off as an epoch changes its port, and lacks that epoch. It hears no vote until it is given that.
- **Cause:** It announces where it still is only if it knows of an epoch that moves it.
- **Tried and undone:** A node that stood still asked one member a second where that had it, and announced itself at the lowest rank if told of another address.
  Both tests passed. But the former host of a validator that an epoch has moved is in the same state, and took the true host's traffic (1523).
- **Fix:** The members look for it, and it announces nothing (M7, as for [1304](1304-new-transport-keys-leave-a-laggard-deaf.md)). Until a member's new address has answered, a node also challenges its former one,
  and uses that after five answers. The first answer of the listed address ends this for the life of the process. Nobody is told of the former address, so the true host sees no twin.
- **Cost:** One exchange with each member that a kept epoch has moved, at each start. While such a member is down, both of its addresses get up to two challenges a second from each node.
  A new host that starts over 3 s late, while the former one still runs, waits about a second for its traffic.
- **Tests:** `a_validator_that_lacks_the_epoch_that_moves_it_is_found_where_it_still_is` and its sibling for the clock have lost their marks. `just bugs -k 1282` showed the bug before the fix.
  `a_new_host_that_starts_late_takes_the_traffic_from_the_former_one_for_good` and the tests of 1523 check the opposite fault.
