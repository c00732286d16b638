# Bug 1140: the archiver removed a segment that had come back

- **Found by:** the explorer, at seed 8597434592.
- **How it showed:** Final blocks were readable after a recovery, and gone once the node had moved its segments.
- **Cause:** An earlier recovery had put an empty segment in the place of a lost one, and that had moved. When the true file came back, the archiver took the empty object for its sound copy, and removed the file.
- **Fix:** A file that is longer than its earlier object is archived anew, if that object is too short to hold any set. A wider rule caused bug 1251.
- **Test:** `a_segment_that_is_put_back_replaces_its_stand_in_in_the_archive`. It failed without the fix. The seed had stopped showing the bug before the fix, so it proves nothing. Its recovery also named one segment as incomplete that the explorer did not expect, which was not traced.
- **Cost:** None.
