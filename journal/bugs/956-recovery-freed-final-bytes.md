# Bug 956: a recovery had a final block's bytes freed

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With a segment put back after a recovery and a start, a block that began in the segment before was gone.
- **Cause:** Sets whose claim was in the absent segment passed for unclaimed.
- **Fix:** Nothing that is unclaimed before a lost segment is freed.
- **Test:** `the_sets_that_an_absent_segment_claims_are_still_there_when_it_comes_back`
- **Cost:** Some dead sets may keep their space.
