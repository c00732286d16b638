# Bug 869: a silent node's exit code

- **Found by** an independent test of the clients.
- **Seen:** `get --wait` and `set-root` exited with 1 at a paused node, where the guide gives 2.
- **Cause:** The command's own deadline passed for the node's refusal.
- **Fix:** It is marked as no answer, also in `take-over` and `top`. `status --wait` is a check, and keeps its 1.
- **Test:** `a_commands_wait_ends_although_its_node_is_paused`, which had expected the wrong code
