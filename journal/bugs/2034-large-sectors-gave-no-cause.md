# Bug 2034: a disk with large sectors was refused with no cause

- **Found by** a trial of unusual disks: XFS with sectors of 8 and 16 KiB.
- **Seen:** `kestrel format` failed with "Invalid argument".
- **Cause:** The store writes pages of 4,096 bytes with direct I/O, which must be aligned to the sectors.
- **Fix:** The error says so. Falling back to the page cache would run, but the store is safe from a torn write only because no commit touches a sector that has confirmed bytes.
  Larger pages would need another disk format, for disks that are rare.
- **Test:** `a_transfer_that_direct_io_refuses_names_the_size_of_the_sectors`, and `just bugs -k 2034` on a real file system.
