# 247. Commands panicked if their output was full or closed

## How it showed

An independent tester of the clients found it on real processes, at `8100249`.
`publish`, `set-root`, `add-epoch` and `fill` acted, and then exited with 101. `add-epoch` with three files gave the node only one.

## Cause

They used `println!`.

## Fix

Those commands, and `init`, now go on, and tell standard error what they have done. `proofs`, `keygen` and `archive`, whose output is their answer, exit with 2 if it is full.

## Tests

`the_command_gives_every_epoch_although_its_output_is_full_or_closed` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `80af9fd`, attacked the fix, and found bug 254. It found the changed tests as strict as before.
