# Bug 2400: less is delivered under overload (open)

- **Seen:** With wire format 7, `an_overloaded_network_delivers_most_of_what_it_carries_and_says_how_much_that_is` had 69% of the capacity at four times the load, and needs 80%.
- **Cause:** Not found. A bare shred is 2.8% longer, which explains about a third of the loss. One run had twice as many first waves in the safe gear, of up to 1.89 shreds for each data shred in place of 1.41.
  One block is 8.5% of a run's figure, and any change of a node's traffic draws it anew.
- **Test:** That one is marked. It now runs ten seeds at four times the load in place of one, so that luck cannot pass it. [The law](../law.md) replaces the gauge and the turns.

| build | share of the capacity delivered, by seed |
| --- | --- |
| `9739ceb6`, on wire format 6 | 0.94, 0.89, 0.94, 0.96 |
| with only the beat | 0.93, 0.92, 0.94, 0.87 |
| with only the changes to control traffic | 0.83, 0.89, 0.85, 0.83 |
| with only the envelope | 0.85, 0.90, 0.69, 0.77 |
| `7a370ce2`, with all of them | 0.69, 0.88, 0.87, 0.88, 0.89, 0.71 |
| nearly the same, on links that are 4% faster | 0.94, 0.89, 0.79, 0.86, 0.83, 0.96 |
| `7a370ce2`, where messages never ride with shreds | 0.85, 0.89, 0.86, 0.95, 0.87, 0.77 |
| where each message has a datagram of its own | 0.93, 0.89, 0.80, 0.81, 0.70, 0.85 |
| where nothing is packed | 0.69, 0.98, 0.78, 0.89, 0.80, 0.93 |

**A wrong guess.** `MEAN_PACKET_BYTES` still has the size of format 6, which is 31 bytes too few. With the true size the test had 65%, and two more tests of `congestion` failed. It is left for the law to correct.

**Under the law** the first run that fails has 79.1%. Single runs of its last builds had 72 to 94%.

**After `c58a1831`** all eleven runs pass, on two random streams, so the test has lost its mark. No cause was found, and the bug stays open without a marked test.
