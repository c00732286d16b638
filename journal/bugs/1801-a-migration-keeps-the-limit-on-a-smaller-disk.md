# Bug 1801: a migration keeps the whole limit on a smaller disk

- **Found by** an independent test of the fix of bug 1643, on real processes.
- **Seen:** An old node ran with a limit of 1 GB on a disk of 100 MB, and had archived most of its 250 MB of blocks. With the folder's size and 105 MB more free, three tries of `kestrel migrate` failed,
  and each asked for less than that. Raising the limit just before the migration did the same. With the limit lowered to the folder's size, it succeeded.
- **Cause:** The copy takes in every archived block, and moves segments only at the limit. It does not tell the archiver of the disk's space, and does not go on after a full disk, as a recovery's import does.
- **Fix:** The copy's limit is at most the size of the old folder's files of rooted blocks, and 16 MiB more.
- **Cost:** Each of those files is opened once more. Blocks that were in the archive go back there, even if the disk has room, and under a lower limit the objects can be smaller.
- **Test:** `just bugs -k 1801`, which was expected to fail before.
