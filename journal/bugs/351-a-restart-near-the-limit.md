# Bug 351: a restart near the limit (open)

`a_node_that_restarts_near_the_limit_catches_up` asserted, on seed 1 alone, that no block is late outside the 2 s after the restart. It failed once the
simulator had new processor costs and other changes had moved its random streams: the restarted node had one block after 2.1 s. On seeds 1 to 20 that assertion
had never held throughout.

| code | seeds of 20 on which it holds | late blocks' worth of pairs, of 1,340 |
| --- | --- | --- |
| `b8c68b76` | 15 | 12.6 |
| `3eb423ad` | 13 | 11.7 |
| repair keeps a tenth below the measured limit | 12 | 13.9 |
| repair leaves live traffic a further tenth | 15 | 9.5 |
| repair goes by the recent peak of live traffic ("Pace repair by the recent peak of live traffic", `13463c56`) | 16 | 7.6 |
| both of those last two | 14 | 11.9 |
| a status does not count repair as taking room from pushes | 11 | 15.2 |
| that, and the peak | 15 | 11.4 |

No difference is beyond chance. The peak passed on seed 1, but failed three other tests of overload, and was removed. Going on until every seed in use happened
to pass would only have chosen a seed by other means. The cause is not found.

So the old assertion is now a marked test of this bug, from seed 1 on. The passing test demands that the node catches up on ten seeds, and that the old assertion
holds on seven of them, as it did at `b8c68b76`. For seed 1 that is weaker than before.
