# 2620. The scrub read faster than its pace

## How it showed

In a profile of 320 blocks of 2 kB a second, the scrub took 3 to 4% of a node. Its thread read 5.1 MB/s by `/proc`, where `scrub_bytes_per_second` was 2,000,000 and is documented as the most.

## Cause

The pace counted the blocks and pages that a step had checked. But the scrub reads chunks of 64 KiB, and the search for a folded frame's copy reads every frame on its way. A busy node folds few of its frames, so those searches are long.

## Fix

A round rests for what it has checked or for the chunks that it has read, whichever is more so far. Taking the larger for each step was tried first. That made a round of a quiet folder 37% longer, although it had read far less than it was charged.

## Test

`the_scrub_reads_no_faster_than_its_pace_among_small_blocks_of_a_busy_node` counts the bytes that the disk gives.
