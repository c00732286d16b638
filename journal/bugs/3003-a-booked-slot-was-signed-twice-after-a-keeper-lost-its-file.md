# Bug 3003: a booked slot was signed twice after a keeper lost its file

- **Found by** an independent check of the clients' record. The threat model had listed it as a limit.
- **Seen:** One keeper of three lost its `terms_dir`, and booked a slot again for a wiped leader. The keeper's own failover did the same.
- **Cause:** A keeper without a file took itself for a new one.
- **Fix:** It asks its peers whether they have known it, and if so [learns the bookings from them](../keepers-that-forget.md). So does one whose file is a copy, or of another term.
- **Cost:** It books nothing for 3 to 4 s. A leader that cannot do without it waits as long.
- **Left:** That page shows three cases that no design can tell from an ordinary run.
- **Tests:** `bookings::recovery` in `kestrel-broadcast`, `just model-bookings`, and `just bugs -k 3003`.
