# Bug 1034: downloaded chunks go before their neighbours come (open)

- **Found by:** an independent test of the core, which ran the script of [802](802-downloads-expired-on-their-way.md) again.
- **How it shows:** From an archive of 60 Mbit/s, a peer roots 7 to 30 of 30 blocks in 105 s, for up to 800 MB of downloads. The link could carry them in 32 s.
- **Cause:** A trace of one run showed it. A set that lies across two chunks needs both at once. When the places for downloads are all taken, one chunk comes seconds
  before the other. It then loses its place within 300 ms, as used up or as no longer read, and has to be downloaded again once its neighbour is there.
- **Fix:** None was tried. Chunks could overlap by a set, or a chunk could keep its place while a query that needs it waits for another.
- **Test:** `field/slow_archive_serves_no_peer.py`, which passes now and then.
