# Bug 942: one fast peer set the floor

- **Found by** an independent test of the first fix.
- **Seen:** `--now` gave a floor 30 minutes ahead.
- **Cause:** Exactly half of the stake that was heard could decide.
- **Fix:** It takes more than half. A peer that has most of the stake that is heard still decides, since the node cannot tell which clock is wrong.
- **Test:** `tests/bugs/keys/now_takes_one_fast_peer.py`
