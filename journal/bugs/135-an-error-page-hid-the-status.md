# 135. An archive's error page hid the status code

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
A gateway in front of S3 answered with a page of 7 kB or more. `GetBlock` of an archived block then gave `RESOURCE_EXHAUSTED` or `INTERNAL`, and not `UNAVAILABLE`.

## Cause

The whole page went into the status message, which is a header, and clients limit those to 8 or 16 kB.

## Fix

Each message is cut at 1,000 bytes.

## Tests

`an_archives_error_page_does_not_make_a_refusal_too_large_for_a_client` fails without the fix.

## Cost

A caller sees only the start of a long error.

## Failed tries

None.

## Review

An independent tester read the fix at `7680d06`, and found no fault. It did not run it.
