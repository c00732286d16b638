# Bug 1101: a second copy of a node signed from another port

- **Found by** a review of the fix of bug 298.
- **Seen:** In a test, a copy that lacked the running epoch started beside the first, was given the epoch and a floor, and signed.
- **Cause:** It took any port because its own was in use. Neither copy announces an address, so neither looked for a twin.
- **Fix:** A process signs nothing while its listed port is taken. Its status says why.
- **Test:** `a_second_copy_that_starts_on_another_port_signs_only_once_it_has_the_listed_one`, seen to fail without the fix.
- **Cost:** See [bug 1205](1205-a-copy-that-had-the-old-port-signed.md).
