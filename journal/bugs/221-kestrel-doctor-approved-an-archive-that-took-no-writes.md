# 221. `kestrel doctor` approved an archive that took no writes

## How it showed

An independent tester suspected it from reading, and a test showed it.
The doctor said "this node will use it" of an archive that it could only read (P117).

## Cause

It read the identity, and wrote nothing.

## Fix

Once the archive has proved to be the right one, the doctor writes the object `write-test` there.

## Tests

`the_doctor_does_not_approve_an_archive_that_takes_no_writes` fails without the fix.

## Cost

An archive has one more object, of 15 bytes. The permissions of its subdirectories are not tested.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
