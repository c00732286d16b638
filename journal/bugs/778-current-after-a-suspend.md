# Bug 778: current after a suspend

**Found** on real processes by an independent test of operation, which imitated a suspend of 20 s. Under consensus, a node that was 160 blocks behind was current for 4.8 s.

**Cause.** The node's time came from `Instant`, which on Linux stands still in a suspend. Nothing else dates a root if slots follow consensus.

**Fix.** The node reads `CLOCK_BOOTTIME`, so a suspend is a pause like any other. A hypervisor that hides a pause from all of its guest's uptime clocks is not covered.

**Test.** `a_root_grows_old_while_the_machine_is_suspended`. No machine was really suspended.
