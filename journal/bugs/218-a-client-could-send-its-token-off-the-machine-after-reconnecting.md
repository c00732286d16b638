# 218. A client could send its token off the machine after reconnecting

## How it showed

An independent tester suspected it from reading, and a test showed it.
The Rust client checked once that a name meant loopback, but resolved it again for each connection. If its meaning changed, the token went over the network in the clear.

## Cause

The connection was made to the name, and not to what had been checked.

## Fix

Such a client connects to the first of the checked addresses that answers, and keeps to it.

## Tests

`a_token_in_the_clear_goes_only_to_addresses_that_were_checked_and_never_to_a_name` fails without the fix. It looks at what is dialled. No test changes what a name means.

## Cost

Such a client does not follow a node that restarts on another loopback address of the name.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `f97f98a`, found no new fault in it, and found the changed tests as strict.
