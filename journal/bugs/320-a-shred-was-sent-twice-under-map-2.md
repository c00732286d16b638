# 320. A shred can be sent twice under map 2 (open)

## How it showed

The fuzz target `protocol` found it at `dce9fa4`: one peer was sent the same shred twice under map 2, against R2. It was not shown on real processes.

## Cause

A shred of the first wave that is rebuilt from later waves names map 2 (R3). There are two causes, of which only the first was known.

- It is remembered under map 1. If the node is also its head in the first lap, it sends it once for each duty.
- A head whose map says `twice_to_relays` sends it twice to each relay, although no relay sends on a shred that names a lap.

## A fix that is not merged

In [this patch](../unmerged/relayed-twice.patch) the node remembers down whose trees a shred has gone under map 2, and leaves out the members that those reach. Such a shred has no second copy.

The patch passed the protocol's tests of relaying and the kept fuzz inputs, but it changes the course of simulated runs. Seed 20 of `no_block_is_refused_once_the_links_have_mended` then failed:
a leader never finished a block after the links had mended, which looks like bug 380. That seed passed on a build without the patch. It was not traced, so the patch waits for that.

A review proposed to let the judge allow the copy. That was not done.

## Tests

`a_rebuilt_shred_that_names_map_2_is_not_relayed_again_under_that_map` replays the input, and is expected to fail. It passes with the patch, and with neither half of it alone.

## Cost

With the patch, a member that loses the one copy no longer gets the other, and needs one more shred of the lap.
