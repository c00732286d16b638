# 1234. A coming start leaves a silent gap (open)

**Seen** on real processes, by an independent tester. A subscriber that resumes before a wiped node holds its start gets a gap in its roots, and no error.

**Cause.** The fix of bug 1112 checks only a start that is held when the subscription begins.

**Fix.** None has been tried, for want of time.

**Test.** `just bugs -k 1234` is expected to fail.
