# 3259. A cancelled message came after later ones

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** A call with 8 MiB ended at its deadline. The listener got the next message first, and the old one seconds later.

**Cause.** A cancelled call went on sending, and neither the receiver nor later calls knew.

**Fix.** The sender stops reading its stream, at which a receiver drops the body. Later calls to that peer and topic also wait until the receiver has dealt with it, which keeps the order at receivers of the last release. Waiting alone would not do, since over gRPC the next call can begin a moment before the node sees the cancellation.

**Tests.** `a_cancelled_message_never_comes_after_a_later_one`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** The next message of that topic waits while the rest of the cancelled one crosses the link. Resetting the stream would save that, but a receiver cannot take back the credit that it gave for the body, and so closes the connection with all its calls.
