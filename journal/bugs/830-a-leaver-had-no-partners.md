# A leaver had no partners

An independent test of the wire found this. Leavers needed repair for 48 of 210 last blocks.

**Cause.** Circles followed the running epoch at once.

**Fix.** A peer stays in a circle for 2.5 s after its epoch has ended.

**Test.** `a_validator_that_leaves_has_partners_for_its_last_block`.

**Cost.** Statuses, probes and pushes go on for that long.
