# Bug 1800: the doctor passes a socket without a directory

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** `[api] listen` named a Unix socket in a missing directory. `kestrel doctor` passed, and the node then ended with "cannot listen on unix:…".
- **Cause:** The doctor parses the API's addresses, but does not check that the node could listen on them.
- **Fix:** The doctor fails if a socket's directory is missing. Under `/run` it only warns, since systemd makes a unit's runtime directory at its start.
  The first version looked only at the first missing directory, so one under `/run` hid a later failure.
- **Test:** `the_doctor_finds_a_socket_whose_directory_is_missing`, and `just bugs -k 1800`.
