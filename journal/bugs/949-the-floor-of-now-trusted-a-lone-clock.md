# Bug 949: the floor of now trusted a lone clock

- **Found by** an independent test of the fix of bug 701.
- **Seen:** A wiped validator with all the stake and a slow clock signed a slot twice after `allow-signing --now`.
- **Cause:** Where there was nobody to ask, everybody counted as heard.
- **Fix:** `heard_share` is then absent, and `--now` refuses. It shows the node's time, and the command that gives the slot. Asking followers was rejected: any stranger may be one, and there may be none.
- **Test:** `an_operator_is_told_that_a_restarted_node_needs_a_floor_and_can_give_one`, seen to fail without the fix.
- **Cost:** A ledger's only validator has no `--now`.
