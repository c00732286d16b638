# Bug 3743: keepers in doubt halt a coming epoch

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** Two validators had their keepers' folders moved, one at a time, while a coming epoch listed two more that were down. With one of those up, neither signed in that epoch. This is the rest of 3664. `c58a1831` does not have it: it came with the keepers' recovery.
- **Cause:** Neither could learn the coming epoch's shares, and one sound newcomer is not over a third.
- **Fix:** When a share cannot be settled, its leader and each keeper take over each other's sound answers, write that down, and answer each other as sound from then on. Once the newcomer is up, the leader's word stands in as usual.
  A doubt that only a coming epoch prolongs no longer extends to the epochs after it, which would have halted in the same way. The status no longer warns of shares that only wait for members to come up.
- **Tried in vain:** Letting a sound leader settle a share in which it has nothing booked. The first to move never becomes sound about its own share, so the second has nobody to ask. This was reasoned, and not built.
- **Cost:** Two more kinds of line in the file, which earlier releases skip.
- **Tests:** `keepers_that_lose_their_files_in_turn_sign_in_a_coming_epoch_once_three_of_its_four_are_up`, the two that follow it, `record.pml`, and `just bugs -k 3743`.
