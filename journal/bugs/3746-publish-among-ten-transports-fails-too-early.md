# Bug 3746: `Publish` among ten transports fails while the relays still send (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** At 20 Mbit/s, `Publish` of 4 MB failed after 11.4 s, and all nine peers had the block within 14 s. This is the rest of 3721, and came with the fix of 3000.
- **Cause:** The wait is 3 s and twice the block's time on one link. Why these relays take eight times that was not found.
- **Fix to try:** Go on waiting while the peers' answers show progress.
- **Test:** `just bugs -k 3746`, which is marked.
