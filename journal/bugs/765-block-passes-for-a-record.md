# Bug 765: a block passed for a record

- **Found by:** an independent test of backups.
- **How it showed:** After a restore, a block that quoted archived pages hid final blocks.
- **Cause:** Copies of a folder share their keys, the label showed the key, and a search for records reads through sets.
- **Fix:** A record page counts only at an offset that it names, and the writer moves a set that would name its own. The label has no key. See [the options](../sets-and-records.md).
- **Test:** `a_block_that_quotes_another_copy_of_the_folder_hides_no_record_and_adds_none`
- **Cost:** A look at 54 bytes of each page, and padding before a hostile set. Sets that `f09f8360` wrote were not moved.
- **Again:** A recovery took a quoted seal for the end of a segment that was cut short there. It now opens pages by the same function. Test: `a_segment_that_is_cut_short_after_a_quoted_seal_does_not_pass_for_whole`.
