# Bug 3740: a keeper books from an older file after a cut at its start (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** A keeper that once started without its volume was cut off for 2.5 s at its next start. It then booked for a wiped leader with a false floor, which signed a slot twice. This is the rest of 3662.
- **Cause:** `review` takes the roll as called after 0.5 s without any answer, and the leader's request comes before the next round.
- **Fix to try:** Take it as called only with a quorum, as on the clock, and make the rounds urgent until then.
- **Test:** `just bugs -k 3740`, which is marked.
