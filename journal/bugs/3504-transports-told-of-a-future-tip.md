# 3504. After a step of all clocks, transports told of a tip in the future

**Found** by an independent test of the core. A full node among transports stayed `SLOW_CLOCK` with a right clock.

**Cause.** A transport answered polls with its highest block, which had been published while all clocks were an hour ahead. A full node leaves out slots that cannot have begun.

**Fix.** A transport does so too.

**Test.** `standalone::a_poll_is_not_answered_with_a_block_of_a_slot_that_has_yet_to_come`.
