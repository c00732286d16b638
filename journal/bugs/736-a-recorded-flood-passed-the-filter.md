# 736. A flood of recorded datagrams passed the filter

## How it showed

The threat model listed it. `tests/bugs/record/recorded_flood.py` replays 40 shreds at a real node, which never said that it was flooded.

## Cause

Only a false MAC counted toward a flood, and the filter let every true one wait for room in the queue.

## Fix

The threads that read the socket remember the latest 262,144 MACs, and a secret sample of 64 times as many. A third copy counts toward a flood, since a head may send two.
During a flood, such a copy ranks as a stranger's datagram, and so does an unasked shred of a slot that is no longer live. Both pass only while the packet thread keeps up.
They are not dropped outright, because an honest peer may send the same answer or the same evidence again. A recording that outlasts the table is [bug 980](980-a-long-recording-passed-the-filter.md).

## Failed tries

- Looking only at MACs that are multiples of 64 is cheaper, but an attacker chooses what to replay.
- Placing a MAC by its own bits failed the test by chance: two datagrams shared a place, and pushed each other out for ever. An attacker could pick such a pair, so the MACs are now scrambled with a secret.
- Judging the slot before the MAC saved hashing, but let forged shreds of old slots reach the packet thread. The audit then counted only 96% of its junk as refused.

## Tests

`a_flood_of_recorded_datagrams_is_noticed_and_leaves_room_for_new_ones` failed before. So did the script.

## Cost

2 MiB, once a thread has read the socket, and one look-up for each datagram that such a thread reads. Its time was not measured, nor was the rate of flood that a node now withstands.
