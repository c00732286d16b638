# 2644. Shards dropped a burst of late shreds

- **Found by** the script of bug 2003, which failed in one run of two.
- **Seen:** With `shards = 4` a starved node dropped 5,472 of 7,200 shreds of old slots, and so kept no evidence of them.
- **Cause:** A shard kept at most 512 packets of old slots for its core, and went on reading its socket. A lone shard leaves them in the socket.
- **Fix:** The first shred of each set is handed over even when its room is full. Once 256 of those wait, the shard stops reading until the core has heard them. Each sender has an allowance of twice a signer's ration, so a flood cannot keep a shard from reading.
- **Tests:** `a_burst_of_old_slots_sets_reaches_the_core_although_their_other_shreds_are_dropped`, `a_burst_of_old_sets_holds_up_a_shard_until_the_core_hears_and_a_flood_of_them_does_not`, and `wire/overload_drops_late_witnesses.py --shards`.
- **Cost:** Nothing while there is room. During such a burst, live shreds of that shard wait for the core's next turn.
- **Not built:** A larger room. The core would hear all 7,200 at once, which is more than its own queue of witnesses holds.
- **What is left:** Beyond one sender's 2,048 sets and forty a second in a shard, and from followers, shreds are dropped as before while the room is full.
