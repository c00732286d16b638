# Bug 1623: a dropped publisher's block is signed later

- **Found by** an independent test of the library, in a program on the unchanged crates at `7af1a356`.
- **How it shows:** A program begins a block early, and a timeout drops its call of `finish` 1.3 s before the slot, when nothing can have been signed. A second try
  fails with `AlreadySigned`, and the node signs and stores the first bytes once the slot starts. `Publisher` says that dropping it abandons the block, and that
  the slot may then be begun again if the signer had not been asked. It makes no exception for `finish`. The .proto promises this only before `finish`.
- **Cause:** `Leader::abort` acts only on a block whose feed is open, and ignores one that is closed and still unsigned.
- **Fix:** `abort` also gives up a block that is whole and unsigned. Over gRPC, `finish` runs in a task of its own, so it still outlives its call, as the guide needs for a lost answer.
- **Review:** The abort names its attempt, so it cannot end a later try at the slot. A block of which the signer has been asked a set is still completed, so nothing is signed twice.
- **Tests:** `a_slot_can_be_begun_again_if_a_call_of_finish_was_dropped_before_anything_was_signed`, and `library/cancelled_publish_is_signed_later.py`.
