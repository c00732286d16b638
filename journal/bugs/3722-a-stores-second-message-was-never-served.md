# Bug 3722: a block in the second message of a store's answer was never served

- **Found by** an independent test of the fix of [bug 3532](3532-large-versions-ended-the-stores-call.md), which brought it.
- **Seen:** A store gave two versions in a message each, 16 times in 30 s. A peer whose fetch had backed off never got the second.
- **Cause:** The first message ended the peer's request with `Nothing`. The second was kept for 1 s, and the peer asked less often than that.
- **Fix:** If the store gives blocks without a sound copy of the set that a request names, the request waits until the answer expires, and is tried at each further message (`node/src/serving.rs`).
  The Rust client puts all blocks in one message again if they fit, since nodes of `c58a1831` take only the first.
- **Tests:** `a_request_that_waits_is_answered_from_the_second_message_of_a_store`, and `just bugs -k 3722`. The client's choice of one message has no test of its own.
- **Cost:** A request that waited for the store has its set coded twice. If the store has only other versions or damaged copies, its `Nothing` comes about 1 s later.
