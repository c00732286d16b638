# 3255. An empty message was delivered, and marked as not delivered

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** With the connection's window full after its head, an empty message arrived, and its call failed with `kestrel-not-delivered`.

**Cause.** Quinn has even an empty write wait for credit. The message counted as sent only after that write.

**Fix.** Nothing is written for an empty body.

**Tests.** `an_empty_message_that_fills_the_window_is_not_said_to_be_undelivered`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
