# Bug 321: a node on an old backup goes over a small limit (open)

- **Found by:** seed 890016284 of the explorer, at `dce9fa4`. That seed tells another story now.
- **How it showed:** While it caught up, a node held 631 kB, with a limit of 340 and an archive that worked. It lost nothing. A test in virtual time now reaches 442 kB under that limit, for under 30 ms. It was not shown on real processes.
- **Cause:** The segments grow from 160 to 442 kB in the one commit that completes the first of 82 fetched blocks. Repair asks for up to 192 sets at once, and the first shred of each is kept as a witness, twice, and is never put off. For 82 that makes about 210 kB, which fits the jump. Bulk writes leave 1 MiB for witnesses, but no more than a third of the limit, so a limit of under 3 MiB can be passed.
- **Fix:** None was built. Putting witnesses off, or leaving out those of final blocks, would weaken promise 2. Repair could ask for fewer sets at once under a small limit, which the ledger does not know.
- **Test:** `a_node_on_an_old_backup_fills_the_gaps_between_its_recent_blocks_within_its_limit` is expected to fail.
- **Cost:** None.
