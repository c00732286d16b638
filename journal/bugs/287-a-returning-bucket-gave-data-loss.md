# 287. A read just as a bucket came back gave `DATA_LOSS`

## How it showed

The independent check of the promises found it on real processes, at `591456a`. S3 answered `NoSuchBucket` during outages. In 7 and 10 of 20 of them, a read at the end gave `DATA_LOSS` for a sound object, and raised the alert for damage (P69, P70). The next read worked.

## Cause

The object seemed absent, and the archive passed the check that came afterwards, since it was back by then.

## Fix

An object counts as absent only if it still is after the archive has passed that check. The check is then made once more, as before.

## Tests

`an_object_that_is_read_just_as_its_archive_comes_back_is_not_taken_for_lost` fails without the fix.

## Cost

Three or four more calls to the archive for an object that is really absent. A bucket that comes and goes twice within one read can still mislead it.

## Failed tries

None.

## Review

An independent tester reran the finder's script on real processes at `cccee4d`, and attacked the fix. Three runs gave no `DATA_LOSS`. It found [bug 297](297-an-absent-bucket-seemed-empty.md).
