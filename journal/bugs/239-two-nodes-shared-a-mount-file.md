# 239. Two nodes with one `mount_file` erased each other's record

## How it showed

An independent tester of the operator's tools found it on real processes, at `8100249`, in 3 of 3 runs. The guide to a new wire format starts a second node beside the first, and did not say that it needs its own `mount_file`.
After that one had started, the first started without its disk, and signed a slot. With the disk back it signed that slot again.

## Cause

The file had room for one folder, and a start in another replaced the record.

## Fix

The file keeps the records of the latest eight folders, and a start goes by that of its own. The guide now lists `mount_file` too.

## Tests

`two_nodes_that_share_the_file_each_notice_that_their_disk_is_gone` fails without the fix.

## Cost

A folder that was used before, and has since moved to another mount, is refused until the file is removed. Removing a shared file unprotects the other node until its next start, and so may two first starts in the same instant.
A file with one record is as before.

## Failed tries

Locking the file while the node runs was weighed. It would miss a node that is stopped meanwhile.

## Review

An independent tester reran the case on real processes at `80af9fd`, attacked the fix, and found bug 252. It found the changed tests as strict as before.
