# Bug 1623: a dropped publisher's block is signed later (open)

- **Found by** an independent test of the library, in a program on the unchanged crates at `7af1a356`.
- **How it shows:** A program begins a block early, and a timeout drops its call of `finish` 1.3 s before the slot, when nothing can have been signed. A second try
  fails with `AlreadySigned`, and the node signs and stores the first bytes once the slot starts. `Publisher` says that dropping it abandons the block, and that
  the slot may then be begun again if the signer had not been asked. It makes no exception for `finish`. The .proto promises this only before `finish`.
- **Cause:** `Leader::abort` acts only on a block whose feed is open, and ignores one that is closed and still unsigned.
- **Fix:** None was tried. A block that has been finished over gRPC may have to outlive its call, since the guide has a leader read its slot if the answer is lost.
- **Test:** `library/cancelled_publish_is_signed_later.py`, which is expected to fail.
