# 1012. A transport writes a file (open)

**Seen** on real processes, by an independent test of the fixes of moves. A transport writes a small file of its peers' moves, although it should need no disk.

**Cause.** The fix of bug 727 keeps that file. Without it, transports would have that bug again.

**Fix.** None has been tried.

**Test.** `just bugs -k 1012` is expected to fail.
