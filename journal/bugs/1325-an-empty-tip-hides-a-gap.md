# 1325. An empty tip hid a gap

An independent test of the clients found this on real processes. It is [bug 1303](1303-an-empty-tip-hides-a-gap.md), which has the cause, the fix and the cost. Its own script is `just bugs -k 1325`.
