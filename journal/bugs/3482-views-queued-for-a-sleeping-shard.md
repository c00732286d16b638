# 3482. Views queued for a sleeping shard

- **Found by** an independent test of damage and ageing, on real processes.
- **Seen:** With four shards, 400 openings a second took a node from 49 to 455 MB.
- **Cause:** Each opening sent every shard a view, with its own copy of the openings. Views wake no shard, and all of them waited.
- **Fix:** A shard's backlog now holds [only the latest view](../budgets-of-messages.md#queues), and gives it ahead of the orders. With that alone, the script's node grows from 49 to 83 MB, and not to 455.
- **Tests:** `only_the_latest_views_wait_for_a_shard_and_no_order_is_dropped`, and the script.
- **Cost:** A shard may carry out an order under a later view than it was given under. Datagrams always could meet either.
