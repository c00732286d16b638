# Bug 1800: the doctor passes a socket without a directory (open)

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** `[api] listen` named a Unix socket in a missing directory. `kestrel doctor` passed, and the node then ended with "cannot listen on unix:…".
- **Cause:** The doctor parses the API's addresses, but does not check that the node could listen on them.
- **Fix:** None yet. It should warn and not fail, since systemd makes a unit's runtime directory only at its start.
- **Test:** `just bugs -k 1800` is expected to fail.
