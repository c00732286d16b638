# 320. A shred could be sent twice under map 2

## How it showed

The fuzz target `protocol` found it at `dce9fa4`: one peer was sent the same shred twice under map 2, against R2. It was not shown on real processes.

## Cause

A shred of the first wave that is rebuilt from later waves names map 2 (R3). There are two causes, of which only the first was known.

- It is remembered under map 1. If the node is also its head in the first lap, it sends it once for each duty.
- A head whose map says `twice_to_relays` sends it twice to each relay, although no relay sends on a shred that names a lap.

## Fix

The node remembers down whose trees a shred has gone under map 2, and leaves out the members that those reach. Such a shred has no second copy.

The fix changes the course of simulated runs, and at first seed 20 of `no_block_is_refused_once_the_links_have_mended` failed with it: the leader of slot 36, the first after the links had mended, never finished its block.
That is the symptom of bug 380, and was not traced further. After the changes to the capacity that came with bug 781, all 40 seeds pass with this fix. That does not show that bug 380 is gone.

A review proposed to let the judge allow the copy. That was not done.

## Tests

`a_rebuilt_shred_that_names_map_2_is_not_relayed_again_under_that_map` replays the input, and failed before, as marked. It passes with the fix, and with neither half of it alone.

## Cost

A member that loses the one copy no longer gets the other, and needs one more shred of the lap.
