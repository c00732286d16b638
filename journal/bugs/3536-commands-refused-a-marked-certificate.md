# 3536. A certificate with a byte-order mark started the node, and locked out the commands

**Found** by an independent test of the clients.

**Cause.** The server dropped the mark before it read the PEM. The client did not, and so found no certificate to trust.

**Fix.** Both use `api/src/pem.rs`.

**Test.** `busy_commands::a_certificate_with_a_byte_order_mark_serves_the_commands_as_it_does_the_node`.
