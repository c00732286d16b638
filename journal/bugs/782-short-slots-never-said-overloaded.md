# Short slots never said overloaded

An independent test of networks found this. The waves failed a node in 260 of 260 blocks, and no status said so.

**Cause.** A failure shows 400 ms later than a success. Eight newer verdicts had pushed it out by then.

**Fix.** A verdict displaces older ones only once it could have failed. With lanes the window is eight slots of up to 16 lanes, and five eighths of its blocks must have failed.

**Test.** `a_node_that_the_waves_fail_says_so_however_short_the_slots_and_many_the_lanes`.

**Cost.** With short slots the flag clears up to 400 ms later.
