# A stall was taken for a limit

The random search found this, and an independent test showed it on real processes that were stopped for 80 ms of every 100. Leaders were told a small part of the capacity, and refused blocks.
The cause, the fix and the cost are [those of bug 779](779-a-longer-route-was-taken-for-a-limit.md). A stall that is long enough to make sets fall short still lowers the figure for a while.

`no_block_is_held_back_on_a_network_that_can_carry_it` rests on one seed, and had stopped failing by chance, so it proves nothing here.
The tests are `stalls_make_no_leader_refuse_a_block` and the bug's script.
