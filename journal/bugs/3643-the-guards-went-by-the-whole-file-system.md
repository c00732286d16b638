# Bug 3643: the guards of a small disk went by the whole file system

- **Found by** an independent test of the fix of [bug 3300](3300-a-disk-that-forgets-had-no-guards.md).
- **Seen:** A node had 8 MB on an ext4 that another file had nearly filled. All its blocks were in one segment, so forgetting freed nothing. After a long full disk, witnesses took all that it freed.
- **Cause:** A segment, the witnesses and the reserve each got a share of the file system's size.
- **Fix:** They get a share of the store's *room*, which is what its segments take and what is free. The same mistake was in stores with an archive, which now measure it too.
  The room is rounded up to the disk's size divided by a power of two, so a disk that the node has to itself behaves as before. Only what the file system itself needs still goes by its whole size.
- **Tests:** `a_disk_that_is_shared_with_much_else_is_guarded_by_the_room_that_it_leaves`, `so_is_one_that_is_shared_with_much_else`, and the script.
- **Cost:** A store with an archive makes one `fstatvfs` for each megabyte, as the others did. If under 1 GiB and under half of the disk is free, a store also asks for the sizes of up to 256 segments,
  after each seal or when the free space has changed by an eighth of the room. Neither was timed.
