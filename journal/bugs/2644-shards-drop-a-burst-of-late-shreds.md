# 2644. Shards drop a burst of late shreds

**Open.** It has no marked test. No completed block is concerned, and the drops are counted as `packet_queue_full`.

- **Seen:** the script of bug 2003, `wire/overload_drops_late_witnesses.py`, failed in one run of two at `ad204970`, with 3,520 of its 7,200 shreds dropped.
  With `shards = 4` in the node's config it dropped 5,472, and 5,280 at `f895d805`.
- **Cause, by the code:** a shard keeps at most 512 packets of old slots for its core (`ROOM_FOR_FOLLOWERS_AND_OLD_SLOTS`), and goes on reading its socket. One shard leaves them in the socket.
  That bound is as old as the shards, but a node now takes several whenever its processor is busy, so it applies by default.
