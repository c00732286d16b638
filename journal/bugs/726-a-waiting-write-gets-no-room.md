# 726. Nodes with an archive stalled (partly fixed)

**Seen** twice, and not explained: once in filling in, and once in catching up on a small disk. The explorer then found a node that never filled in.

**Cause** of the explorer's stall. A block's last set needs room for the commits of all loose blocks, which was 152 kB there. With 266 kB of a limit of 580 kB in use, the set was put off.
But the archiver made room only down to half of the limit, and history waits for ever.

**Fix.** The archiver moves segments until the waiting write fits.

**Test.** `segments_move_for_as_long_as_a_bulk_write_is_put_off`, which fails without the fix. The seed's story had changed by then, so it was not run again with the fix alone.

**Cost.** More recent blocks may leave a small disk.

**Open.** Nothing proves that the first stall had this cause, and the second has not been reproduced. It has no test.

**A later search.** `catching_up_and_filling_in_neither_stall_nor_fail_a_write_however_the_archiver_is_timed` has whole nodes catch up or fill in under small limits, with an archive that is slow and
fails at random. None of 160 seeds stalled or failed a write. Reading the queue found [bug 1410](1410-a-put-off-set-was-queued-twice.md) and nothing else. So the bug was neither reproduced nor ruled out, and has no marked test.
In 8 of the seeds from 40 to 159, a limit of 0 or 100 kB was passed by up to the whole chain, so the test fails with `SEEDS=64`. That fits the rule that catching up waits only 2 s for a failing archive
once the limit is broken, but was not traced.
