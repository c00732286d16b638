# Bug 3561: two nodes ran on one log through hard links

- **Found by** an independent test of the operator's tools.
- **Seen:** A second node got its folder by `cp -al`. Both confirmed blocks, and overwrote each other's.
- **Cause:** The lock is on the directory, while `head` and the last segment are written in place.
- **Fix:** A start, a recovery and the doctor refuse a folder whose `head` or last two segments have a second link. A lock on `head` would have stopped only two nodes at once, and not one after the other.
- **Test:** `a_folder_that_shares_its_files_by_hard_links_is_neither_opened_nor_recovered`.
- **Cost:** A node whose folder was backed up by hard links does not start until that backup, which was changing with it, is replaced by a copy.
- **What is left:** Links to older segments alone are not looked for, since that would open every file at each start.
