# Bug 1820: a withdrawn start comes back

- **Found by** an independent test of the core, by reading, and then shown on real processes.
- **How it shows:** A start was withdrawn, and the node killed as soon as it had answered. The start came back after 3 of 20 kills.
- **Cause:** `set_root` in the driver waits for the instructions to be saved only if the start is being fetched.
- **Fix:** A `StartFrom` waits whenever the instructions are unsaved.
- **Review:** That includes the old case. It can also wait for another call's instructions, which costs at most one commit, and on a failing disk it says so.
- **Tests:** `a_start_that_has_been_withdrawn_does_not_come_back_after_a_kill`, and `tools/withdrawn_start_comes_back.py`, which must now pass.
