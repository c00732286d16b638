# Bug 321: a node on an old backup goes over a small limit

- **Found by:** seed 890016284 of the explorer, at `dce9fa4`. That seed tells another story now.
- **How it showed:** While it caught up, a node held 631 kB, with a limit of 340 and an archive that worked. It lost nothing. A test in virtual time now reaches 442 kB under that limit, for under 30 ms. It was not shown on real processes.
- **Cause:** The segments grow from 160 to 442 kB in the one commit that completes the first of 82 fetched blocks. Repair asks for up to 192 sets at once, and the first shred of each is kept as a witness, twice, and is never put off. For 82 that makes about 210 kB, which fits the jump. Bulk writes leave 1 MiB for witnesses, but no more than a third of the limit, so a limit of under 3 MiB can be passed.
- **Two more causes:** In seed 8666935033, about 440 witnesses that a full disk had refused were written at once, which came to 2.17 MB under a limit of 360 kB. And the test's second half, with slots that follow consensus,
  had never run, since the first failed before it. It reached 983 kB by sets alone: if only the last segment was left and was full already, the rule of [bug 1362](1362-a-bulk-write-waited-for-the-last-segment.md) admitted a whole batch, and nothing sealed it.
- **Wrong guess:** I first blamed that on jumped slots passing for live ones. The peak stayed the same to the byte.
- **Fix:** The witness of a bulk set, and each retry, is a `BulkWitness`, which the store may put off. That no longer weakens promise 2, since a block's own write [carries its last witness](../the-last-witness.md).
  Bulk writes count the witnesses that wait for a commit, and a bulk set seals a full segment.
- **Tests:** `a_node_on_an_old_backup_fills_the_gaps_between_its_recent_blocks_within_its_limit`, which has lost its mark, and `witnesses_that_are_written_late_wait_for_room_within_the_limit`.
- **Cost:** Such a witness can wait in memory for a move, where a crash loses it. The limit gives way instead if the archive fails, if 6,144 wait, and at a stop.
