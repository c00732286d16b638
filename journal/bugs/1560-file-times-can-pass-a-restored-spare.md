# Bug 1560: file times can pass a restored spare

- **Found by** a review of [bug 1347](1347-a-spare-from-an-old-backup-signs.md), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A spare that has handed over can sign again if it is restored from a backup that `f09f8360` wrote, and the files' times look like the original's, as after a parallel copy.
- **Cause:** That release left no stamp, so only the files' times tell a copy. A snapshot passes. So can a parallel copy without times, or a restore into the old files that also deletes the directory of terms.
- **Under terms and fences:** A formatting syncs `identity` before it makes the directory `segments`, and a copier that works in parallel makes its directories first. So a folder whose `identity` was written after that directory's birth is a copy.
  That also catches a restore into the old files that keeps no times.
- **Cost:** A folder whose `identity` was mended or put back counts as a copy, with the cost of [bug 1347](1347-a-spare-from-an-old-backup-signs.md).

## What was left

A restore into the old files that keeps their times, and deletes the directory of terms, gives the same bytes, inodes, births and times of writing as a folder that awaits its upgrade.
A copier also passes if it writes the files in a node's own order.

- The inodes' times of change differ, but they also do after a `chown` or a backup by hard links. To go by them would stop healthy validators at the upgrade, as would doubting every such term (bug 940).
- The first start could replace `identity` by a new file. That was not built: it rewrites the one file that cannot be made again, and does nothing for a handover under `f09f8360`.

## How it ended

[Bookings took the place of terms](../failover.md). A restored spare may take itself for the validator, but it signs only booked slots. No file's time is read.

**Test:** `just bugs -k 1560`, and `a_spare_that_took_over_under_an_earlier_release_signs_only_if_the_validator_books`.
