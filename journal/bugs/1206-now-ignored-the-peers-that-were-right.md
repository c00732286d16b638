# Bug 1206: the floor of now ignored the peers that were right

- **Found by** an independent test of the fix of bug 1072.
- **Seen:** Among peers of `f09f8360`, a wiped node with a slow clock signed a slot twice.
- **Cause:** That fix dropped their later times, and took an earlier one for confirmation.
- **Fix:** Their times do not count at all.
- **Test:** `just bugs -k 1206`, seen to fail without the fix.
- **Cost:** In a rolling upgrade, `--now` asks for the slot until a third of the other stake is upgraded.
