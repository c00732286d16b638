# 118. `KESTREL_API` overrode `--config`

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
With `KESTREL_API` set for one node, `kestrel set-root --config` of another printed "rooted" and exited with 0. The named node had no root, and the other had been given one.

## Cause

`--api` wins over `--config`, and it did so also when it came from the environment.

## Fix

With `--config` on the command line, no variable is read: neither the address, nor the token, nor the certificate. Flags still override the config.

## Tests

`a_config_on_the_command_line_names_the_node_whatever_the_environment_says` fails without the fix.

## Cost

Whoever combined `--config` with `KESTREL_TOKEN_FILE` or `KESTREL_CA_FILE` must now give `--token-file` or `--ca-file`.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `7680d06`, attacked the fix, and found no fault.
