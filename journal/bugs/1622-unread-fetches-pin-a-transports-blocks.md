# Bug 1622: unread fetches pin a transport's blocks

- **Found by** an independent test of the clients, on real processes at `7af1a356`.
- **How it shows:** A client catches up by fetching 100 blocks of 8 MB at once, and reads the answers in order. A transport with 30 MB of `memory_bytes`, whose guide
  allows it 162 MB, peaked at 368 and 398 MB. It took 108 MB when the blocks were fetched one at a time, and 101 MB when all answers were read as they came.
  The guide says that a slow reader costs no more memory.
- **Cause:** The answer to a `FetchBlock` owns all of its block's sets until they are sent, also once the block has left `memory_bytes`. Nothing bounds the bytes that such answers hold.
- **Fix:** The answers share 32 MiB (`api/src/server/fetched.rs`). The one that has been unread for longest lets go of its block, and fetches it again when it is read.
  Taking room before the fetch was rejected: a client that reads in another order would wait for ever.
- **Cost:** Such a block crosses the network twice, and its answer stalls if the peers have forgotten it meanwhile.
- **Test:** `library/catching_up_uses_up_a_transports_memory.py`. The transport now peaks at 135 to 137 MB in three runs of a development build. A fourth, on a very busy machine, was stopped after 280 s.
