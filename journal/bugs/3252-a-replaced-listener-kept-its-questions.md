# 3252. A hung listener that was replaced kept its questions

**Found by** an independent test of the clients and connectors, at `c58a1831`.

**How it showed.** Its 16 askers waited, and held all of their validator's places, so the successor got no question.

**Cause.** The old stream learned of its end only when it was polled, and HTTP/2 does not poll a stream whose window is full.

**Fix.** `Listen` itself declines the topic's open questions.

**Tests.** `a_hung_listener_that_is_replaced_loses_its_questions`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None.
