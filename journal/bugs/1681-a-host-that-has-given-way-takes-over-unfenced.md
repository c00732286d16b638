# Bug 1681: a host that had given way took over without fencing its successor

- **Found by** the author of the fix of bug 1527, by reading, and then shown on real processes.
- **Seen:** A spare gave way to a forced host with another copy of the key. A plain `take-over` then made it the validator again.
- **Cause:** Its signer's record knew only the earlier term, and so claimed to fence the validator. The node knew better, and asked all the same.
- **Fix:** A host that has given way does not ask its signer to fence until that has reported a later term.
- **Test:** `a_signer_that_knows_only_the_earlier_term_does_not_undo_giving_way`, seen to fail without the fix.
- **Cost:** A spare that has given way to a thief of its transport key (735) needs `--force`.
- **Limit:** Another spare on that record has heard nothing, and is granted the term. That is [bug 1280](1280-a-running-signer-fences-a-key-that-has-moved.md).
