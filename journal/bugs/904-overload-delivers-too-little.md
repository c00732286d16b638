# 904. An overloaded network delivered too little

The simulator's tests found this. With four times the load that 30 nodes carry, 73% of the capacity was delivered, where the test demands 80%.

**Cause.** Two leaders took the same turn, and both blocks were lost. A leader begins only if a packet could reach the next one in time, but its shreds went through relays, whose queues still held
the block before. In one trace the next leader had seen nothing after 160 ms. The fix of bug 779 was blamed, but seems only to have moved the test's seed onto such a collision.

**Fix.** A leader that takes a turn sends four shreds straight to the next leader. Seven seeds then delivered 87 to 98%, with no collision.

**Tests.** `no_two_leaders_of_an_overloaded_network_take_the_same_turn`, on two seeds whose runs had collisions before.
`an_overloaded_network_delivers_most_of_what_it_carries_and_says_how_much_that_is` is unmarked, with its limits and its seed.

**Cost.** Four packets for each block beyond a measured capacity. Two of those seeds still lost one block each, without a collision.
