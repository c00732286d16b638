# 1490. The time for gigabytes overflowed

**Seen** by an independent test of the core. With 65,536 members, a build with overflow checks ended in a panic. A release would have used too short a time.

**Cause.** `Rate::time_for` multiplied in 64 bits, which hold the nanoseconds of only 2.3 GB.

**Fix.** It uses 128 bits. The cost of the wider division was not measured.

**Test.** `the_time_for_many_gigabytes_is_right`.
