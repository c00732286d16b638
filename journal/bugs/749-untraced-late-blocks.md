# Some late blocks were never traced (open)

Recorded runs at 15% loss showed completions of 1.02 to 1.44 s, on earlier commits.

`packet-limit` shows one in the simulator. On its own seed, 607, the block of slot 3 takes over 1 s at 48 of 118 nodes, and none needs repair.
Leaders were told up to 59 MB/s in that run, and 31 in the median, so the limit on packets may not have been measured by then. That was not traced, and no fix was tried.

**Test.** `the_first_blocks_are_on_time_on_machines_that_limit_their_packets` (marked). The two runs on real processes were not repeated.
