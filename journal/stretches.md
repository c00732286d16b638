# Catching up from distant peers

## The problem

An id proves only what comes before it, so a chain was traced by one answer in each round trip: 64 blocks or 264 sets. At 100 ms that is 600 small blocks or 340 MB a second, before anything is fetched.
The window of 192 sets then allowed 250 MB/s at best, and half of that for a block whose headers had left the catalogue.

## The design

- **Stretches.** A peer can be asked for the headers of whatever chain it has in some slots. They are kept by their hashes, so a lie is never reached. Each stretch is asked for once, and what it leaves out is asked for by its id.
  The request is the old one, with an id of zeros. No archive is called for one.
- **Breadth.** The window holds what the store has taken in the last five round trips, from 192 to 768 sets. The trail's window and the queue to the store grow alike.

Longer answers were rejected on paper. One peer would make thousands of reads for one request, and one lost packet would still cost a round trip.

## What each gains

These are in virtual time, with three peers 100 ms away and links of 10 Gbit/s, from the call until the last block is rooted. This machine has no `netem`, so real nodes were not timed at a distance.

| | neither | breadth | stretches | both |
| --- | --- | --- | --- | --- |
| 10,000 blocks of 200 bytes, blocks a second | 602 | 602 | 1,540 | **3,086** |
| filling them in | 606 | 606 | 1,717 | **4,454** |
| catching up at 15% loss | 472 | 472 | 617 | **1,224** |
| 100 blocks of 8 MB, MB/s | 195 | 221 | 137 | **247** |
| filling them in | 113 | 143 | 183 | **280** |
| catching up at 15% loss | 43 | 48 | 36 | **49** |

The table is from before the last three rows below. Stretches alone are slower for large blocks. A node that traces slowly also fetches from the tip meanwhile, on a peer's word and with a second window.
The 800 MB take 1.1 s to trace, and then come at 310 to 450 MB/s.

**At 15% loss large blocks gain next to nothing.** No answer earns a request at such a loss, on purpose: nothing tells it from a policer that catching up is overrunning. That leaves the steady pace, or 75 MB/s,
and a request that times out is repeated to two peers.

## What failed

| first version | what showed | now |
| --- | --- | --- |
| Breadth counted the sets that had come. | A stalled disk was fetched 1,500 sets ahead, where its test allows 500. | It counts those that are stored. |
| The wide window sent all its requests in one round. | Near peers refused half, since each takes 64 at once: 76,000 requests for 20,000 small blocks, and 3,300 blocks a second where 5,500 had come. | A round sends 32 for each known peer. By itself that took the second half from 6,700 to 9,300. |
| Breadth went by a request's timeout, which is over 40 ms. | Rounds over 1,000 blocks kept the packet thread 95% busy, for peers that were 1 ms away. | It goes by the least round trip. |
| Near peers were asked for stretches too. | They cut them short, and each gap was waited on for 25 ms. | There are only as many as rounds fit in a round trip, and none is waited for once a part has come. |
