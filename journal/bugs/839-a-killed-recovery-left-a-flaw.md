# Bug 839: a killed recovery left a lasting flaw

- **Found by** an independent test of the tools.
- **Cause:** A half-made segment was not absent at the next run.
- **Fix:** Each run labels and seals any such file.
- **Test:** Only the script of the find checks the flaw itself.
