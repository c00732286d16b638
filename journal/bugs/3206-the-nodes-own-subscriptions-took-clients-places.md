# 3206. The 255th subscriber was refused

**Found** by an independent test of the core.

**Cause.** The health service and the report to systemd each took one of the 256 places.

**Fix.** Subscriptions to health are counted apart, so clients have all 256.

**Test.** `unended_calls::the_nodes_own_subscriptions_take_no_clients_place`.
