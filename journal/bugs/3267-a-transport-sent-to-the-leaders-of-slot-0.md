# 3267. A restarted transport sent to the leaders of slot 0

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** At slot 1,000, `SendToLeaders` before the first `OpenSlot` succeeded, and reached only the leader of slot 0.

**Cause.** `coming_leaders` took no running slot for slot 0, which is right only on the clock.

**Fix.** Under consensus it then returns no leaders, and the call fails with `FAILED_PRECONDITION`.

**Tests.** `no_leader_is_addressed_before_consensus_has_opened_a_slot`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A new chain must open slot 0 before it sends to leaders.
