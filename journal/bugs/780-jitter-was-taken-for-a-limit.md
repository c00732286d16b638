# Jitter was taken for a limit

An independent test of networks found this. With 80 ms of jitter, leaders refused up to 42 of 100 blocks. The cause and the fix are [those of bug 779](779-a-longer-route-was-taken-for-a-limit.md).
The test is `steady_jitter_makes_no_leader_refuse_a_block`. It failed while the echo was allowed 100 ms.

**Cost.** See bug 779, whose fix this is.

**Open again.** Its script had not run since wire format 7. At `f895d805` 35 of 100 blocks were refused, on a busy machine. With the control law, at `ad204970` and on idle cores, 31 were.
Leaders were told 0.7 to 3.8 MB/s, and every node said `overloaded` from the third second on. Only 30 of about 65,000 packets were dropped as repeats, so the window of numbers is not the cause, which was not traced further.

**Closed again** by `07f04172` and `9c2f2851`, after which the script and the simulated test of steady jitter pass. The script has run only once since.
