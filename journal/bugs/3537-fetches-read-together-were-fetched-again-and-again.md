# Bug 3537: answers that were read side by side were fetched again and again

- **Found by** an independent test of the clients.
- **Seen:** With 64 MB of memory, 16 fetches of 8 MB that were each read at 2 MB/s made a transport fetch 76 blocks.
- **Cause:** The answers [share 32 MiB](1622-unread-fetches-pin-a-transports-blocks.md). One that had lost its block fetched it for its next part, and so took another's place.
- **Fix:** Such an answer waits for a place, and keeps it unless its client pauses for a second (`api/src/server/fetched.rs`).
  A new answer still yields at once. If it did not, a client that fetches a hundred blocks and reads them in order would wait a second for every four.
- **Tests:** `answers_that_are_read_side_by_side_fetch_their_blocks_again_once_at_most`, and `just bugs -k 3537`, in which the node now fetches 26 blocks.
- **Cost:** Slow readers take turns, four at a time with blocks of 8 MB, so the script's reads take 15 s. The answers can hold one block beyond the 32 MiB.
