# 97. A page of metrics contradicted itself

## How it showed

`the_metrics_count_blocks_and_have_all_that_the_alerts_and_the_guide_name` failed in CI at `073ddc1`. On a busy machine it failed in 59 of 1,440 runs,
each time because the page counted a complete block that its histogram of delays lacked.

## Cause

A scrape asked the packet thread for its figures first, and read the counts of events afterwards. A block could complete in between. `cfd07c8` has the same order.

## Fix

The counts are read first. They can still trail the other figures, since they come from a subscription, but they never lead them.

## Tests

`a_page_counts_no_block_that_its_other_figures_lack` forces the order, and fails without the fix. The test that first showed the bug is unchanged, and then passed 1,440 runs of 1,440 on a busy machine.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the fix and its test, and found no fault. The lock on the counts is fair, so the test's order does not depend on timing.
