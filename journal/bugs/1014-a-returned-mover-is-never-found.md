# Bug 1014: a returned mover was never found

- **Found by** an independent test of the fixes of moves.
- **Seen:** Peers lost a validator that moved back, if its own name was a loopback address and its listed IP was not the one it sends from.
- **Cause:** It guessed its listed address wrongly, and dropped the challenges for any other.
- **Fix:** A node that announces nothing answers every challenge. The check was never needed there, since a peer takes such an answer only for the address that it lists.
- **Test:** `a_validator_that_is_wrong_about_its_listed_address_is_found_when_it_returns_there`, seen to fail without the fix.
- **Cost:** None.
