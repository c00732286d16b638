# Bug 1503: `recover` splices two lines of objects

- **Found by:** an independent test of random restores and recoveries, on real processes.
- **How it showed:** A folder was recovered from its `identity`. Later an older backup was restored, started and recovered, which began a second line of objects. After another recovery from `identity`,
  a final block gave `DATA_LOSS`, although every object was sound. Neither a further recovery nor `archive adopt` brought it back, so only a peer could.
- **Cause:** The second line ended at the number of a segment that the first had lost. That segment's stand-in is not listed, and the label after it has no tag, so the first line seemed to go on from the second.
  `Lineage::choose` then took the earlier segments from the first line, whose records name them. A block that ends in the spliced segment was read from the wrong object, and the import passed over that segment as the folder's own.
- **Fix:** An object that no record names and no tag vouches for joins the line only if it can descend from the last named object before it. Otherwise it is another copy's, and its blocks are imported.
  Names from the folder's index had that effect already, and names read from the log did not. A name still outranks a tag, since the line's later records point into the named objects.
- **Cost:** No further reads to choose. The lost segment is reported as incomplete again, and the other line's last blocks are copied.
  If another line has an object with a lost number, a backup from just after that loss may import its own later objects too, which is slower than joining them.
- **Not covered:** A folder that was spliced before the fix may have recorded that choice, and then still needs a peer for the block.
- **Test:** `an_object_of_another_line_does_not_take_the_place_of_a_lost_segment`, which fails without the fix, and `tools/recover_splices_two_lines.py`.
