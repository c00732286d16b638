# 3260. The Rust client's queued calls were refused when others timed out together

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** 112 to 212 of 8,000 calls got `RESOURCE_EXHAUSTED`.

**Cause.** The client frees a turn when a call is dropped, and the node a moment later.

**Fix.** That refusal now has `kestrel-not-delivered` and `kestrel-retry-after-ms`. The client makes the call again, on another connection if its own is full.

**Tests.** `stalled_topics_hold_up_no_other_call_of_the_client_and_none_is_refused`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Against a node of the last release the refusal still reaches the caller.
