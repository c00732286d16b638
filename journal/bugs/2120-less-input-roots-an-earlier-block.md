# Bug 2120: a recovery with less input roots an earlier block (the limit of bug 1564)

- **Found by** seed 137 of the search through backups, while [a change of the store](../the-last-witness.md#a-side-effect) moved the segments' ends.
- **Seen:** The archive alone rooted block 0. With the damaged folder too, that block was not rooted.
- **To repeat it:** Take `1d319251`, revert `096b580d` and `81bca0dc` in `crates/store`, and have `Writer::witness` skip every witness that it has. That change alone, there or at `849dd0c7`, does not show it.
- **A wrong guess** was that one of those commits had fixed it. With them the segments end elsewhere, and the seed harms other objects.
- **Cause:** Block 1 was in no source. With the folder, the chain was blocks 2 to 7, and block 0 was held and readable behind the gap. From the archive alone, the chain was block 0 and nothing else.
  A chain has no gap, and a recovery keeps the part with the later root. So this is [the limit of bug 1564](1564-a-recovery-leaves-an-early-root-unrooted.md), and the recovery with more input had the later root and every block of the other.
- **Not changed:** The search still demands every rooted block of the smaller input, so another seed can show the same. Look first for a block of the chain that neither recovery has.
- **Test:** That of the limit, `final_blocks_before_one_that_is_in_no_source_are_held_and_are_rooted_once_that_has_come`.
