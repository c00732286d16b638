# 1021. A lone block held back a replay

**Seen** on real processes, by an independent test of the fixes of replays. One unrooted block in a long-dead lane kept a resumed subscriber from ever being live.

**Cause.** Only the missing slots after a lane's last fork went to the background, and only if nothing else was remembered of the lane. Any live block of that lane then waited for them all, and held up the other lanes.

**Fix.** A replay leaves all missing slots after the lane's root to the background, and gives the rest at once. Only a live root waits for them, since the subscriber would resume from it. A slot that completes meanwhile is not told as missing afterwards.

**Tests.** `unrooted_blocks_in_a_dead_lane_hold_back_no_other_lanes_root` and `just bugs -k 1021`. The test of bug 813 demanded that the dead lane's next *block* wait, which is this bug. It now demands that of its root.

**Cost.** None is known.
