# Bug 1646: a new archive does not free a full XFS (open)

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A node without an archive filled the last 6 MB of an XFS disk. It was given `[history]` and restarted, but nothing moved in 40 s, and its root stayed behind.
  It logged "cannot tidy the data folder" with "No space left on device". With the archive from the start, it kept up.
- **Likely cause:** XFS makes no file unless some hundred kilobytes are free, and a segment moves only after a seal and a checkpoint, which need new files.
  The reserve keeps a share of the disk for that, but `Writer::apply` tells it the disk's size only if there is an archive.
- **Fix:** None yet.
- **Test:** `just bugs -k 1646` is expected to fail.
