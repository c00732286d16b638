# 3531. Over TLS, `send --wait` and `ask --wait` hung at a paused node

**Found** by an independent test of the clients.

**Cause.** The wait began after the connection was made. Without TLS the kernel accepts a connection for a paused node, but a handshake needs the node. The other commands with `--wait` already covered it.

**Fix.** One deadline covers both. If it passes in the handshake, the command says that nothing was sent.

**Test.** `busy_commands::the_wait_of_send_and_ask_ends_although_their_node_is_paused_in_the_handshake`.
