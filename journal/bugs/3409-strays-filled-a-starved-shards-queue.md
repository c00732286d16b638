# 3409. Strays filled a starved shard's queue

- **Found by** a review of the design, and shown by an independent test of limits.
- **Seen:** With one shard's thread starved, a member's shreds in the wrong class took a node from 44 to 831 MB in 20 s.
- **Cause:** Only raw datagrams counted against the bound. Packets inside orders did not, and nothing was bounded while shards narrowed.
- **Fix:** One type, `Backlog`, is [every queue from the core to a shard](../budgets-of-messages.md#queues). While shards narrow, the packet thread runs those that it has back. The node now stays at 79 MB.
- **Tests:** `every_kind_of_packet_that_waits_for_a_shard_takes_of_one_room_by_its_length`, and the script. No test has a thread so stalled that the core waits for it.
- **Cost:** A lock in place of a channel, once for each turn and shard. A shard that takes nothing for 65,536 orders holds up the packet thread.
