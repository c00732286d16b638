# Bug 1505: a restored backup goes on into another line of objects

- **Found by:** an independent test of random restores and recoveries, once, on real processes.
- **How it showed:** Two backups were restored in turn, and one was started before its recovery. After the last `kestrel recover`, final blocks gave `DATA_LOSS`, and `inspect --verify` had 40 flaws. After a second recovery it had none.
  That data is gone. A new search of the store restores backups in the same way, and compares one recovery with two. They differed at 19 seeds of 1,000, and at 9 of those the second gave blocks back.
- **Cause:** A recovery writes no tags, and a lost segment has none. Without a tag, `link_back` asked only whether the versions with the nearest number were the folder's. So if the folder's log ended at a number
  that another line had lost, that line's later objects seemed to continue it. Their records then replaced the names of the folder's own objects, and their blocks pointed into the wrong segments.
  Each recovery makes the log longer, so any one of several could be the one to meet such a number. Bugs [1503](1503-recover-splices-two-lines.md) and 1504 were narrower cases.
  That the first find had this cause is likely, but cannot be proved.
- **Fix:** Once any object contradicts the folder, a later one joins its line only by a tag, a name or a file. The blocks of the rest are imported. An object that repeats the seal of an allowed one is the same segment, and contradicts nothing.
- **Cost:** If the archive has a second line, a backup imports its own later objects from their first recovery or loss on, where it used to join them. That is slower, and writes those blocks to the archive again.
- **Not covered:** Bugs [1840](1840-a-backup-enters-a-line-with-a-gap.md), of a line that has lost the objects which contradict the folder, and [1841](1841-a-spliced-folder-stays-damaged.md), of a folder that was spliced before the fix.
- **Test:** `a_restored_backup_does_not_go_on_into_another_line_where_no_tag_joins_them`, whose five seeds each fail without the fix, and `tools/restored_backup_enters_another_line.py`, in which 35 of 109 final blocks gave `DATA_LOSS`.
  The search, which also checks that the blocks of the backup and of the archive come back, is `a_second_recovery_reads_the_same_blocks_whichever_backups_were_restored`.

## A lower root after damage

An independent test compared recoveries with those of `7af1a356` in 85 random runs. In three, each with a damaged archive, the root was lower: 104 against 155, 70 against 102, and 59 against 67 in one lane.
As many final blocks could be read, since those above the root are held but not rooted. Some that had given `DATA_LOSS` gave `UNAVAILABLE`. Neither a second recovery nor the fix of bug 1840 changes the root that is reported.
That was a cost of this fix, and is [bug 2008](2008-an-import-stopped-at-a-lost-block.md).
