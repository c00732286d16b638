# 188. The documented upgrade was refused, and the earlier release then refused the folder too

## How it showed

An independent tester of the operator's tools found it on real processes, at `d1fd3b9`.
Under the systemd unit of `cfd07c8` the new program could not write its mount file, and did not start. The old one then found a folder of format 5.

## Cause

The folder was opened, and so renumbered, before the mount file was written. The steps of the upgrade did not say that the unit and the config have changed.

## Fix

A start first tries whether it can write beside the mount file. The steps name the unit and the config. In the tester's trial the old program now starts again after the refusal.

## Tests

`a_node_that_cannot_write_its_mount_file_does_not_touch_its_folder` fails without the fix.

## Cost

None. A start that is refused for a later reason, such as a port in use, has still renumbered the folder.

## Failed tries

None.

## Review

An independent tester attacked the fix on real processes at `49b922f`, and found no fault in it.
