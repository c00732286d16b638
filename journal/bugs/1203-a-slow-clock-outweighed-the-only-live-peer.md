# Bug 1203: a slow clock outweighed the only live peer

- **Found by** an independent test of the fix of bug 1031, which had caused it.
- **Seen:** With one of three validators dead, the one with slightly more stake and a slow clock stayed current.
- **Cause:** Its own stake outweighed the only answer.
- **Fix:** That of [bug 1200](1200-an-overstated-stake-hid-the-difference.md).
- **Test:** `just bugs -k 1203`, seen to fail without the fix.
- **Cost:** A sound node that hears only peers with fast clocks is not current.
