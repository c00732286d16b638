# 160. A failed lookup let the token out

## How it showed

An independent tester of the fix of bug 136 found it on real processes, at `7680d06`.
With an address such as `me@HOST:PORT` or `[IPv4]:PORT`, the token still went out in the clear.

## Cause

An address that could not be looked up passed the check, and the transport then understood it.

## Fix

A failed lookup is `UNAVAILABLE`.

## Tests

`a_token_is_not_sent_beyond_loopback_without_tls` has this case too, and fails without the fix.

## Cost

Such spellings no longer work with a token and without TLS, even on loopback.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
