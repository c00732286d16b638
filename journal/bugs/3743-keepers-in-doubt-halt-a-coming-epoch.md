# Bug 3743: keepers in doubt halt a coming epoch (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** Two validators had their keepers' folders moved, one at a time, while a coming epoch listed two more that were down. With one of those up, neither signed in that epoch. This is the rest of 3664. `c58a1831` does not have it: it came with the keepers' recovery.
- **Cause:** Neither could learn the coming epoch's shares, and one sound newcomer is not over a third.
- **Fix to try:** Let a sound leader that tells of nothing booked in an epoch settle that share.
- **Test:** `just bugs -k 3743`, which is marked.
