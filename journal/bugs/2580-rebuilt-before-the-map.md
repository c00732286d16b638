# 2580. Sets that are rebuilt before their map are not relayed

**Open.** No block is lost. Some leaves get a few shreds fewer, as if those had been lost on the way.

- **Found by** `kestrel bench --rate 400 --cores 4 --seconds 62 --warm-up 2`. Six trials at 320 to 600 MB/s each ended in slot 1,428, with 88 to 176 packets unrelayed, which is 2 to 4 shreds.
  The benchmark's losses are seeded by the slot, and in that one the first three packets of the map's announcement are lost.
- **Cause:** R3 has a node relay the shreds that it owed and never got, at the moment when it rebuilds their set. Whole shreds wait for a missing map, but bare ones can complete the set meanwhile.
  `relay_rebuilt` then finds no trees, and nothing tries again.
- **Fix, not merged:** [a patch](../unmerged/README.md) has up to 64 rebuilt sets wait beside the packets that wait for the map. With it, five trials passed that slot and held for a minute.
- **Test:** that command. It has no Rust test.
