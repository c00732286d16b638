# 748. With four lanes, memory has not been shown to stop rising (open)

[A run of half an hour](../real-lanes.md#half-an-hour) showed it, with 72,000 blocks.

A longer chain was tried: four real nodes with four lanes of 10 ms, blocks of 500 bytes and no loss, for 20 minutes. These are the nodes' anonymous resident MB.

| blocks | 14,000 | 59,000 | 133,000 | 205,000 | 271,000 |
| --- | --- | --- | --- | --- | --- |
| MB | 22.2 to 22.8 | 32.4 to 33.0 | 32.4 to 33.3 | 33.4 to 35.1 | 34.7 to 35.4 |

So the quick rise ends by 60,000 blocks. A slow one of about 10 bytes a block goes on, in steps. There was no time to profile it, so no cause is known, no fix was tried, and no test shows it.
