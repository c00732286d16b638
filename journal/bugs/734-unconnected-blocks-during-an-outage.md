# Bug 734: nothing bounded unconnected blocks during an outage

- **Found by:** a review of the known issues.
- **How it showed:** While the archive was down and no root pruned them, a leader's blocks on an unknown parent took a node over its limit.
- **Cause:** The limit refuses no live write, and the store cannot tell whether a block will connect.
- **Fix:** While the archive fails or hangs, the ledger gives such *orphans* half of the limit. See [the design](../room-for-orphans.md).
- **Test:** `blocks_that_never_connect_stay_within_the_limit_while_the_archive_is_down` and `record/orphans_fill_the_disk.py` fail without it. The three `a_node_that_is_full_of_orphans_...` tests look for the opposite fault, and `orphans_are_bounded_for_as_long_as_the_archive_hangs` covers a hang.
- **Cost:** While that room is used up, a gap with no named root above it is fetched at one block a round trip, and the new blocks above it need repair.
