# 904. An overloaded network delivers too little (open)

**Seen** in the simulator's tests. With four times the load that 30 nodes carry, 73% of the capacity was delivered, where the test demands 80%.

**Cause.** Not traced. The fix of bug 779 lowered the share on four seeds from 89–103% to 78–97%. It stays, since that bug stopped the ledger on sound links.

**Test.** `an_overloaded_network_delivers_most_of_what_it_carries_and_says_how_much_that_is` keeps its limits and its seed, and is expected to fail at the fourfold load.
Its checks at 1.25 times the load come first, and must pass. The check of the reported capacity at the fourfold load is not reached.
