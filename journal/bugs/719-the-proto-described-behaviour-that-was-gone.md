# Bug 719: the proto described behaviour that was gone

- **Found by** a reading of the documents against the code.
- **Seen:** It named a refusal that had been removed, and an index that mends itself, and lacked the refusal over capacity.
- **Cause:** Its comments were not changed with the store.
- **Fix:** They now follow `server/refusal.rs`.
- **Test:** none, since only comments were wrong
