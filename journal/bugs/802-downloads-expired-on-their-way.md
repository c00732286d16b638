# Bug 802: downloads expired on their way

- **Found by:** an independent test in the field.
- **How it showed:** With an archive of 60 Mbit/s, a peer rooted 2 of 30 blocks in 106 s, while its server downloaded 794 MB.
- **Cause:** A part expired 5 s after it was planned, even if it was still queued. Its bytes were then dropped, and it was planned again.
- **Fix:** A part keeps its place until it has come, and its time runs from then. That also bounds the queue.
- **Test:** `a_download_that_takes_long_is_planned_once_and_is_there_when_the_peer_asks_again`, and `field/slow_archive_serves_no_peer.py`.
- **Cost:** Downloads that hang hold their places until they time out. Since 24 run at once and each has 60 s, a link of under 3.4 Mbit/s can still waste some.
