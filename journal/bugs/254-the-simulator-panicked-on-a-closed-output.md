# 254. The simulator panicked if its output was closed or full

## How it showed

An independent tester of the fixes of the clients and tools found it on real processes, at `80af9fd`.
`kestrel sim | true` exited with 101. The changelog also promised more of `keygen` and `archive init` than [bug 247](247-commands-panicked-on-a-full-output.md)'s fix meant.

## Cause

That fix had left out the commands of the laboratory.

## Fix

They print in the same way now. `keygen` and `archive` still exit with 2 on a full output, since a script would otherwise take an empty file for the key or the id. The changelog says so.

## Tests

`a_simulation_gives_its_verdict_although_nobody_reads_its_output` fails without the fix.

## Cost

None.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `0a00b62`, and found the changed tests as strict as before. It attacked the fix, and found bug 264.
