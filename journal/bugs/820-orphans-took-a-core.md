# 820. Blocks on made-up parents took a whole core

**Seen** on real processes at `f09f8360`, by an independent test of the wire. After 9,000 such blocks an idle node took 0.9 cores, and sent 2,000 requests a second.

**Cause.** Every lacking parent was planned and asked for in every round.

**Fix.** 64 are asked for at a time, in a rota. See [the design](../every-want-gets-its-turn.md).

**Tests.** `a_thousand_made_up_parents_cost_few_requests_and_hold_up_no_true_one`, and `just bugs -k 820`.

**Cost.** A true parent that did not come during its turn waits about a second for each made-up one, unless a new descendant comes or the client names or awaits one.
