# Bug 1881: a limit was passed under load (open)

- **Found by** the audit, at `64bd9b4f` and a load of about 130 on 32 cores.
- **How it shows:** A node that caught up under consensus held 6,553,600 bytes of blocks, with a limit of 6,000,000. Eight later runs with less load passed.
- **Cause:** Not traced. It may be the wait that runs out in bug 1567.
- **Fix:** None was tried.
- **Test:** `test_a_node_catches_up_on_a_disk_smaller_than_the_chain`, which is not marked, since it passes on a quiet machine.
