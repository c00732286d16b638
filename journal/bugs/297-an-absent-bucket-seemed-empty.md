# 297. A bucket that was absent for some calls gave `DATA_LOSS`

## How it showed

An independent tester of the fix of [bug 287](287-a-returning-bucket-gave-data-loss.md) found it on real processes. A fifth of the calls to S3 said `NoSuchBucket`, and 7 to 17 of about 350 reads gave `DATA_LOSS` for sound objects, in 3 runs of 3 (P69, P70).

## Cause

Every 404 counted as an absent object. The second try only lowered the odds.

## Fix

A 404 that says `NoSuchBucket` is an outage. The second try stays, for servers that do not say why.

## Tests

`a_bucket_that_is_absent_is_down_and_an_object_that_is_absent_is_not` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the finder's script at `1ef9e49`, and attacked the fix. Three runs gave no `DATA_LOSS`.
