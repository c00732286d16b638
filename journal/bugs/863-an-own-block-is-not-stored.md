# Bug 863: an own block is not stored

**Found** on real processes by an independent test of the clients. With 16 lanes, a leader that opened over 1,024 later slots while it streamed dropped its own block, and blamed its disk.

**Cause.** The table of openings evicted its lowest slot although that was live.

**Fix.** A lane's table grows beyond its share while its lowest slot is live, up to the 16,384 of a single lane. It would take more openings than that within 4 s to lose a live slot.

**Cost.** A lane's table can take as much memory as that of a single lane. That was not measured.

**Test.** `a_slot_is_remembered_for_as_long_as_it_is_live`.
