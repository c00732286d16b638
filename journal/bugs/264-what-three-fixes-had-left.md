# 264. What the fixes of bugs 246, 251 and 254 had left

## How it showed

An independent tester of the fixes of bugs 246 and 250 to 254 found it on real processes, at `0a00b62`.
A reflection call of 5,000 requests got 2,621 answers, and then `OK`. `kestrel bench` and `kestrel cluster` still panicked on a closed output. The README understated what is left of bug 246.

## Cause

The reflection service ends with `OK` however its request ends. Some prints had been missed, most of them to standard error.

## Fix

A reflection call whose request was cut short ends with `RESOURCE_EXHAUSTED`, with the token or without. The prints no longer panic. The README's entry is corrected.

## Tests

`a_reflection_call_that_leaves_a_request_unanswered_ends_with_an_error` fails without the fix. The prints were checked only by hand.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `2a76513`, and attacked the fix. A reflection call still ends with `OK` at a message that cannot be decoded, as the library has it.
