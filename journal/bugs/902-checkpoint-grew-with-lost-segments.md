# Bug 902: after an adoption, every checkpoint listed each lost segment

- **Found by:** an independent test of the operator's tools, by reading.
- **How it showed:** It did not. By arithmetic, a lost day of full blocks added 1.2 MB to every checkpoint.
- **Cause:** An adoption is now a recovery, which records each lost segment.
- **Fix:** A checkpoint has a run of them as its two ends, last first. Earlier releases wrote them only in ascending order, so the format keeps its number.
- **Test:** `a_checkpoint_does_not_grow_with_a_run_of_lost_segments`
- **Cost:** `f09f8360` would take only the two ends for lost. A node still keeps each number in memory.
