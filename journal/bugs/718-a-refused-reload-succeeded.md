# Bug 718: a refused reload succeeded

- **Found by** a reading of the documents against the code.
- **Seen:** `systemctl reload` succeeded although the old token stayed in force.
- **Cause:** The unit only sent a signal.
- **Fix:** The node writes the outcome to its runtime directory, and `ExecReload` waits for that. `Type=notify-reload` was not used, since it needs systemd 253.
- **Test:** `the_units_reload_fails_if_the_config_is_refused` runs the unit's line in a shell. It has not been run under systemd itself.
