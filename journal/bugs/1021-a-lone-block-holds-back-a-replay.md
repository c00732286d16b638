# 1021. A lone block holds back a replay (open)

**Seen** on real processes, by an independent test of the fixes of replays. One unrooted block in a long-dead lane keeps a resumed subscriber from ever being live.

**Cause.** `replay/lane.rs` puts off only the missing slots after a lane's last fork. That gets round the fix of bug 813.

**Fix.** None has been tried.

**Test.** `just bugs -k 1021` is expected to fail.
