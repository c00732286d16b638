# 1540. The capacity stays below what the node carries

**Found by** an independent test of overload, on real processes. It shows before the fix of [bug 652](652-starved-leaders-take-too-much.md) too.

**Seen.** A node is short of processor time until its capacity has fallen. Ten seconds after that has ended, it reports about 3 MB/s as an upper bound, while it sends and receives 5 MB/s within 0.2 s and its peers report 80.
The figure takes about a minute to return. Larger blocks were refused only in the first few seconds, but a client that keeps within the figure sends too little. O2 calls it an upper bound, and the guide says that a limit rises sooner if traffic shows that it can.

**Cause.** When the waves fail a node without any queue, its figure falls to what they carried (`Service::carried`). That only doubled every 9 s, whatever later waves brought.

**Fix.** Once the waves no longer fail, the figure is at least the median of what the recent ones have brought whole, and grows from there. No pace depends on this figure.

**A wrong guess.** The gauge drops a lap of probes that a burst does not fill, which was first taken for the cause. Measuring such bursts did not help: the bug showed in 5 of 8 runs, against 2 of 8 before. That was not kept.
The figure of 3 MB/s gave the true cause away, since it is a 64th of the declared capacity after ten seconds of growth. From reading the code, a limit that the gauge has set may still rise slowly under such bursts. No run showed that.

**Cost.** None known. Beyond the stream that it sees, the figure still only doubles every 9 s.

**Tests.** `the_capacity_does_not_stay_below_the_stream_that_the_waves_bring_again`. `just bugs -k 1540` passed in 24 runs of 24, with figures of 9.2 MB/s or more.
