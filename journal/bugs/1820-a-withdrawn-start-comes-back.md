# Bug 1820: a withdrawn start comes back (open)

- **Found by** an independent test of the core, by reading, and then shown on real processes.
- **How it shows:** A start was withdrawn, and the node killed as soon as it had answered. The start came back after 3 of 20 kills.
- **Cause:** `set_root` in the driver waits for the instructions to be saved only if the start is being fetched.
- **Fix:** Waiting for a withdrawal too passed the script once. That came too late for a test without the fix and for an independent one, and is not in.
- **Test:** `just bugs -k 1820` is expected to fail, and does so sometimes.
