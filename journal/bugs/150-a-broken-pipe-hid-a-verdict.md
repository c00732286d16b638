# 150. A broken pipe turned a failed check into success

## How it showed

`kestrel inspect --verify | head` exited with 0 on a damaged folder, and so would `kestrel status --wait` and `kestrel plan` whatever their verdicts, if nobody read their output.
`verify-proof` and `doctor` panicked instead. Found by an independent tester of the operator's tools, by reading.

## Cause

Every command took a broken pipe for success, which is right only for those that list or stream.

## Fix

Those five commands write through `verdict::Output`, which drops what nobody reads. They go on, and exit with their verdict.

## Test

`a_verdict_does_not_depend_on_whether_the_output_is_read` in the command's `inspect.rs`, which fails without the fix.

## Cost

`kestrel inspect --from 0 | head` walks the whole chain before it ends. The commands for experiments still panic on a broken pipe, which at least is no success.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
