# Bug 2006: `kestrel recover` took a validator file with other lanes

- **Found by** a trial of changed settings, on real processes.
- **Seen:** With `lanes = 4` in the file of a one-lane folder, the command printed slot 24 as `6.0`, and said to start the node. The node then refused. The folder was unharmed.
- **Cause:** A recovery compared only the cluster's id with the folder's.
- **Fix:** It makes the start's check of the lanes too, before it changes anything.
- **Test:** `a_recovery_refuses_a_validator_file_with_other_lanes`.
