# 2580. Sets that were rebuilt before their map were not relayed

**Fixed.** No block was lost. Some leaves got a few shreds fewer, as if those had been lost on the way.

- **Found by** `kestrel bench --rate 400 --cores 4 --seconds 62 --warm-up 2`. Six trials at 320 to 600 MB/s each ended in slot 1,428, with 88 to 176 packets unrelayed, which is 2 to 4 shreds.
  The benchmark's losses are seeded by the slot, and in that one the first three packets of the map's announcement are lost.
- **Cause:** R3 has a node relay the shreds that it owed and never got, at the moment when it rebuilds their set. Whole shreds wait for a missing map, but bare ones can complete the set meanwhile.
  `relay_rebuilt` then found no trees, and nothing tried again.
- **Fix:** up to 64 rebuilt sets, or 18 MB, wait in each shard beside the packets that wait for the map.
- **The first patch was half a fix.** It passed the benchmark, and failed the test. A router relays rebuilt shreds only of a slot whose wave it has seen, and it noted that only once it had the map.
  By then a parked shred is spare, and is dropped earlier unless the node owes it to someone. The router now notes the wave before it looks for the map.
- **Test:** `relaying::sets_that_are_rebuilt_before_their_relay_map_comes_are_relayed_like_any_others`.
