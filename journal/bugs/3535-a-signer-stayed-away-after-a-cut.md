# 3535. A signer stayed away for half a minute after a cut

**Found** by an independent test of the clients.

**Cause.** Connecting had no limit, so the signer waited for the kernel's next SYN, and those come up to 64 s apart.

**Fix.** A signer's try has 5 s until the node's first answer. The Rust client's TCP connections have 10 s, also when it connects again by itself. The `Sign` call has no limit, since one that was given up could still arrive, and throw out the same signer's next.

**Left.** If a cut swallows an answer on an open connection, the signer still waits for TCP's next retransmission, which comes at most about as long after the mending as the cut lasted. That is from reading. Pings would also drop the signer of a node that is only busy.

**Tests.** `silent_paths::a_signer_tries_again_if_a_try_gets_no_answer` and `a_client_does_not_wait_for_the_kernel_to_give_up_a_connection`.
