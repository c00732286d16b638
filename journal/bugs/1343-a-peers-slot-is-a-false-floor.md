# Bug 1343: the guide's floor is false if slots follow consensus (open)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A leader opened slot 4 before its peer, published, and lost its disk. The peer's status showed slot 3 while the chain stood still. With the advised floor of 4, the leader signed that slot again.
- **Cause:** The status shows the last slot that the peer's engine has opened, which does not bound what others have signed.
- **Fix:** None yet.
- **Test:** `keys/peers_slot_is_a_false_floor.py` is expected to fail.
