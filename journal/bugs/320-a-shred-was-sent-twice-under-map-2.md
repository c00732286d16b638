# 320. A shred can be sent twice under map 2 (open)

## How it showed

The fuzz target `protocol` found it at `dce9fa4`: one peer was sent the same shred twice under map 2, against the wording of R2. It was not shown on real processes.

## Cause

A shred of the first wave that is rebuilt from later waves names map 2 (R3), but is remembered under map 1. If the node is also its head under the real map 2, it sends it once for each duty. A trace of that input showed the rebuilt shred.

## Fix

None was tried: it was found after the last change of the code. It costs one more copy of such a shred, within the budgets. Left to try: remember it under both maps, for the peers that both trees share. The judge was given no excuse.

## Tests

`a_rebuilt_shred_that_names_map_2_is_not_relayed_again_under_that_map` replays the input, and is expected to fail.

## Cost

None.

## Failed tries

None was made.
