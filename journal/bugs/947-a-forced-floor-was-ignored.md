# Bug 947: a forced floor was ignored

- **Found by** an independent test of the first fix.
- **Seen:** A second `--force` with a higher floor changed nothing.
- **Cause:** A known term gives no floor to a process that has one.
- **Fix:** The caller's floor always counts.
- **Test:** `a_spare_is_forced_to_take_over_from_a_host_that_is_lost`
