# Bug 2404: awaited live blocks took from both halves of the pace

- **Seen:** `more_live_blocks_than_the_pace_can_carry_do_not_stop_catching_up` had 7 blocks with `NET_SEED=4`, and needs 8. Sixteen seeds gave 7 to 11.
- **A wrong guess:** that the test's window was too short. I made it three times as long, and it passed. A second reader found that [the same case](../fetching-and-syncing.md) had once given 13 to 17, and the change was dropped.
- **Cause:** The fix of bug 2002 let blocks without headers go first in the common pass. An awaited live block is one of those, and had already had the half that is kept for live blocks.
- **Fix:** Where there is a live pass, such a block does not go ahead in the common one. Six seeds give 13 to 17 again, and more live blocks complete too. The test is unchanged.
