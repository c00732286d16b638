# Bug 2110: a replaced host starves its successor

- **Found by** the script of [bug 1280](1280-a-running-signer-fences-a-key-that-has-moved.md), which passed with only 6 of 20 slots signed. No release has it.
- **Seen:** The old host ran on, and could reach the keeper but not the spare. The spare signed four slots, and then nobody signed any.
- **Cause:** A keeper ignored lower terms only for 2 s after a `Book`. A host that books several turns at once, or leads seldom, is silent for longer.
  The old host then got the next slots, and never the answers, which go to the spare's address.
- **Fix:** A keeper also ignores a `Book` whose term is below that of the host to which it sends, for as long as that host answers its challenges.
- **Why the search missed it:** Its nodes send no notices, and its validator leads every slot of 400 ms, so the 2 s never ran out.
- **Test:** `just bugs -k moved_key`, which now demands the last ten slots.
