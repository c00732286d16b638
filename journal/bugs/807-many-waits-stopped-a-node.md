# 807. Many waits stopped a node

**Seen** on real processes at `f09f8360`, by an independent test of the clients. With 8,000 open waits a node completed 2 or 3 live blocks of 30.

**Cause.** Each turn repeated every wait. The ledger held 1,024, and searched them all to evict one for each further wait.

**Fix.** A turn looks at the new calls and at 256 others (`client/open_calls.rs`). The ledger keeps every wait, and fetches 1,024 at a time (`sync/rota.rs`). See [the design](../every-want-gets-its-turn.md).

**Tests.** `each_of_thousands_of_waits_gets_its_turn`, `a_turn_looks_at_few_of_many_calls_and_a_second_at_all`, and `just bugs -k 807`.

**Cost.** With over 256 open calls, a wait for a block that has lost may end up to 1 s late. A completed block still ends its waits at once.
