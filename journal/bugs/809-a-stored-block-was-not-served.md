# 809. A stored block was not served

**Seen** on real processes at `f09f8360`, by an independent test of the clients. After one fetch of its own, a transport no longer served that block from its client's store.

**Cause.** The fetch left empty partial sets, and a request for a partial set was answered from that set alone.

**Fix.** If a partial set has nothing to give, and a block of its slot may be held, the store is asked.

**Tests.** `a_node_serves_a_block_from_its_clients_store_after_it_has_fetched_that_block_in_vain`, and `just bugs -k 809`.

**Cost.** None is known.
