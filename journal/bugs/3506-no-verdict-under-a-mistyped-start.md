# 3506. Slots that fell due under a mistyped start got no verdict

**Found** by an independent test of the core.

**Cause.** No slot before the start is reported missing. An opened slot's deadline was used up by that rule, although the start was only awaited, and was then corrected to an earlier slot.

**Fix.** Such slots are withheld, and are judged when their lane gets its first root. At most 65,536 are kept.

**Test.** `joining::slots_that_fall_due_under_a_mistyped_start_are_reported_once_it_is_corrected`.
