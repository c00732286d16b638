# Bug 1343: the guide's floor was false if slots follow consensus

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A leader opened slot 4 before its peer, published, and lost its disk. The guide's floor, the slot after the peer's, was 4.
- **Cause:** A peer's status shows what its own engine has opened, which bounds nothing that others have signed.
- **Fix:** The guides give that floor only on the clock. Otherwise the floor is after the last slot that the engine can have opened, which only the rules of its consensus tell.
- **Test:** `just bugs -k 1343` follows the present advice on four nodes: the leader refuses the slot that it had signed, and signs in its next turn. With `--old-advice` the script has that slot signed twice. No code has changed.
- **Cost:** Such a validator may skip a turn.
