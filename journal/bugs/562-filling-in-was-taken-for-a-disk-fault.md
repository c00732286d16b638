# Bug 562: filling in was taken for a disk fault

**Seen.** A node on a fresh folder in memory was given a start, told to fill in, and then given a floor. The last call answered "the node
cannot write to its disk". That happened once, on a busy machine, and the node's log was lost. About a hundred more late joins on real
processes did not show it again, and nor did a sweep of 48 timings with a slow model disk.

**Cause,** found by reading and then forced in a test. A set of the start's parent arrives just behind the start, and waits for the disk.
Filling in collects that slot afresh, and so tells the store to discard its sets. If the set is fetched again before the store has answered for
the first copy, the queue of bulk sets took the second copy for a repeat, and did not write it. The block's claim then lacked a set, and any
failed write is a disk fault. Nothing was lost, and the fault ended by itself.

**Fix.** A discard takes the slot's copies that the store has out of the queue's keys, so a later copy is written.
`a_set_that_is_fetched_again_while_its_first_copy_waits_for_the_disk_is_no_disk_fault` fails without that.

**Not chosen.** Calling no failed claim a disk fault would have hidden this and any later slip of the kind from the explorer.
Dropping the slot's waiting sets as well would have let repair fetch them again and again while an archive is down.

**A later search.** `catching_up_and_filling_in_neither_stall_nor_fail_a_write_however_the_archiver_is_timed` has whole nodes catch up or fill in under small limits, with an archive that is slow and
fails at random. None of 160 seeds stalled or failed a write. Reading the queue found [bug 1410](1410-a-put-off-set-was-queued-twice.md), which is younger than this one. So the bug was neither reproduced nor ruled out, and has no marked test.

**Since then.** `Error::DiskFault` has the error of the write that began the fault, so another report could be traced. The explorer now fails any disk fault that its disk has not caused, which is this bug's symptom.
It has shown none in 1,850 seeds of a study and about 10,000 more. A wanted 20,000 has not been reached. The real run's folder was in memory on a busy machine, and may truly have been full.

About 7,300 further seeds at `9739ceb6`, half of them with lanes, showed no such fault either. Three failed in other ways, each by a gap in the model.

**Settled on real processes.** `tests/bugs/clients/filling_in_is_taken_for_a_disk_fault.py` makes the three calls of the report at a fresh joiner, again and again.
What the earlier tries lacked is timing: the joiner must already be fetching blocks of several sets backwards, and its syncs must take a few ms. Its folder was in memory, as in the report.

| build | joins | joins with a failed write |
| --- | --- | --- |
| the commit before the fix | 73 | 14, each "block … is not held". In one the floor was refused with "the node cannot write to its disk", which is the report to the letter |
| the fix, `0baf6e6c` | 465 | 0 |
| `f895d805` | 246 | 0 |

A first form of the script, which starved the write thread and gave the start at a random moment, showed nothing in 50 joins of the old build.

So the old build gives the reported answer to the reported calls, and that one commit ends it. Besides an error of the system or of the archive, the store fails a write only for a block that is not held, is off the chain,
or is rooted and to be pruned. The explorer fails on any of those. The bug is closed.
