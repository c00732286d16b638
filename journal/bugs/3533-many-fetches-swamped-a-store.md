# Bug 3533: fetches that were open together swamped a store

- **Found by** an independent test of the clients.
- **Seen:** A store that needs 0.2 s for a block had 80 of them. A peer that fetched all at once had 48 after 45 s, and the store had about 400 requests queued.
- **Cause:** The node gave a request up after 1 s and made it again, although it was only waiting in the store's queue. Over gRPC, the answers to all but the latest 16 were dropped.
- **Fix:** A request stays open until it is answered, and one request of a peer waits with it. It is given up only if a later one has been answered and a second has passed, or if the store gives no answer for 5 s.
  Every late answer is used.
- **Tests:** `a_store_that_is_slow_is_not_asked_again_for_what_it_has_yet_to_answer`, and `just bugs -k 3533`, in which the peer now has all 80 after 16 s and 80 reads.
  The script's lone leader now publishes with `return_when_signed`, for [bug 3000](3000-a-published-block-reached-nobody.md). So do those of bugs 3534, 3537 and 3538.
- **Cost:** A store that leaves 16 requests in a row unanswered is asked nothing for 5 s, where it was 1 s.
