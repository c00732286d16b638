# Bug 1521: a stale signer undid giving way

- **Found by** an independent test of the fixes of signing, on real processes.
- **Seen:** A spare had heard its forced successor, which signs by itself, and stood by. After a restart it signed again.
- **Cause:** That was recorded as the same doubt as a restored record, which a signer's report of the term clears.
- **Fix:** The record says that the host has given way. Only a takeover or another term ends that.
- **Test:** `a_signer_that_knows_only_the_earlier_term_does_not_undo_giving_way`, and `just bugs -k 1521`.
- **Cost:** A spare that has given way to a thief of its transport key (735) needs a `take-over`.
- **Since then:** The data folder has it too ([bug 1527](1527-a-lost-record-undoes-giving-way.md)).
