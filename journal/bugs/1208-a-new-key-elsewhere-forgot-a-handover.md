# Bug 1208: a new key in another directory forgot a handover

- **Found by** an independent test of the fix of bug 1078.
- **Seen:** A wiped first host with a new transport key in another directory signed beside its successor.
- **Cause:** It looked for records only beside its present keys.
- **Fix:** A first host also writes its record to `DATA_DIR.terms` if it can, and looks beside its data folder and validator file too.
- **Test:** `just bugs -k 1208`, seen to fail without the fix.
- **Cost:** One more small directory. A host whose files all move, without either record, is still a first host that has never handed over.
