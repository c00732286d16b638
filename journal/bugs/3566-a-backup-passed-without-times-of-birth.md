# Bug 3566: a backup passed on a file system without times of birth

- **Found by** an independent test of the operator's tools, on ext4 with inodes of 128 bytes.
- **Seen:** About every second restore by `cp -a` passed, and a slot was signed twice.
- **Cause:** There a stamp was only the inode's number, and a record takes turns between two of those.
- **Fix:** Without a time of birth, the stamp has a digest of the file's handle, which holds the inode's generation.
- **Left:** A file system that gives neither, or a sandbox that forbids `name_to_handle_at`, still has only the number.
- **Tests:** `just bugs -k 3566`, which needs a loop device. `files_that_take_turns_in_an_inode_have_different_handles` checks only the handles.
