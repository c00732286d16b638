# Bug 1503: `recover` splices two lines of objects (open)

- **Found by:** an independent test of random restores and recoveries, on real processes.
- **How it showed:** A folder was recovered from its `identity`. Later an older backup was restored, started and recovered, which began a second line of objects. After another recovery from `identity`,
  a final block gave `DATA_LOSS`, although every object was sound. Neither a further recovery nor `archive adopt` brought it back, so only a peer can.
- **Cause:** The second line ended at the number of a segment that the first had lost. That segment's stand-in is not listed, and the label after it has no tag, so the first line seemed to go on from the second.
  `Lineage::choose` then took the earlier segments from the first line, whose records name them. A block that ends in the spliced segment is read from the wrong object, and the import passes over that segment as the folder's own.
- **Test:** `tools/recover_splices_two_lines.py`, which is expected to fail.
