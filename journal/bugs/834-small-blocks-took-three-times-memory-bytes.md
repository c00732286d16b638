# 834. With small blocks, a transport took three times `memory_bytes`

## How it showed

The library's tester sent blocks of 100 bytes to a transport with `memory_bytes` of 70 MB. It took 220 MB when idle, where the guide allows 170.

## Cause

Each slot had a `BTreeMap` of its sets, whose first node has room for eleven. A set was also charged its length, although it is padded to whole shreds. So a block was charged 2.1 kB and took 6.4.
The blocks that a full node keeps for its readers were charged by another rule, which left out their allocations.

## Fix

A slot's sets are in a sorted list that begins with room for one. `Set::memory_bytes` is the one rule for what a set takes, and all three keepers use it.

## Tests

`tests/bugs/library/transport_memory_with_small_blocks.py` measured 228 MB before, and 93 MB after. `a_small_block_is_charged_for_its_padding` checks the charge.

## Cost

The same `memory_bytes` holds 30% fewer of the smallest blocks at a transport, and under half as many for a full node's readers. For large blocks the difference is under 2%.
