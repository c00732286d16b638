# Bug 1012: a transport wrote a file

- **Found by** an independent test of the fixes of moves.
- **Seen:** A transport made `KEY_FILE.terms`, and wrote its peers' moves there.
- **Cause:** The command named that directory for every kind of node.
- **Fix:** A transport uses it only if the operator has made it or named it, as in the library.
- **Test:** `just bugs -k 1012`, seen to fail without the fix.
- **Cost:** A transport without it forgets moves at a restart, as any process without a disk must. It then needs one peer at a listed address.
