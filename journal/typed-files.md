# Files that people type

**The problem (bug 340).** Ordinary files were refused, mostly without the cause: CSV with semicolons or tabs, stakes with decimals or over
64 bits, host names, keys with `0x`, `"8MB"` in a validator file, and `200000` in a scenario.

## Stakes

A ledger whose coin has 18 decimals passes 64 bits at 19 coins.

| option | why or why not |
| --- | --- |
| Stakes of 128 or 256 bits | It changes the wire, the disk, the API and every draw, for precision that no draw uses. |
| Refuse, and ask for another unit | Each operator then needs a script, and two scripts that round differently give two leader schedules. |
| Scale all of a file's stakes by one power of ten (chosen) | Only ratios matter. It works on the digits, so it is the same everywhere. A file that was valid before keeps its stakes. |

Scaled stakes are rounded up, so that a tiny stake does not turn a validator into a member that never leads. `kestrel status` shows the scaled stake.

## Host names

A name in the validator file or the config is looked up when the file is read. No digest of the validator file covers addresses, so nodes may get different answers.
`localhost` usually has an address of each family, so IPv4 goes first. Two addresses of that family are refused, since either choice would be a guess.
A name that does not resolve stops the start. Counting its member as down would hide a typing error, but the cost is that another operator's name can stop a restart.

An epoch takes no names. It is stored, and is extended by giving it again unchanged, so a name that had moved would get the extension refused.

## Tables

The header is the first line that has the required column when it is split at commas, semicolons or tabs. That one rule finds the separator, and skips titles.
Numbers have one form. Allowing decimals made a new way to misread a file: with semicolons, `9.500` usually means 9500. It is refused, with both meanings.

## What rewritten files found

A script rewrote eight files in 254 ways, as spreadsheets, Windows and typing do: a stake file, a latency file, a scenario, a validator file, an epoch, a config, a key and a token.
It found two faults in the first version, both now fixed. `data_dir = ""` was taken for the config's own folder, and a latency file took `FRANKFURT` and `Frankfurt` for two cities.
The rest worked, or were refused with the line or the value.

## Looking names up

A start or a reload waits up to 3 s for all host names. A name is then looked up every 3 s for as long as it does not resolve to one address. Its validator counts as down meanwhile, and is shown in `100::/64`.
If a machine resolves its own name to loopback while its peers are elsewhere, the node takes the address from which it reaches them.
