# Jitter was taken for a limit

An independent test of networks found this. With 80 ms of jitter, leaders refused up to 42 of 100 blocks. The cause and the fix are [those of bug 779](779-a-longer-route-was-taken-for-a-limit.md).
The test is `steady_jitter_makes_no_leader_refuse_a_block`. It failed while the echo was allowed 100 ms.

**Cost.** See bug 779, whose fix this is.
