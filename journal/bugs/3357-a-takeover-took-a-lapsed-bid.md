# Bug 3357: `TakeOver` took a bid that had lapsed

- **Found by** an independent test of keys and failovers, on real processes.
- **Seen:** One spare made a bid, and another then took over. The first one's held-up call returned OK, where `ABORTED` is promised, and it stood by again 0.15 s later.
- **Cause:** A host that stands by hears of no term, and compared the bid only with its own.
- **Fix:** If the bid is over 0.25 s old, the answer waits 1 s. The members tell of a later host within that time, and the call then fails.
- **Not chosen:** An expiry would refuse bids that the released API lets a client keep. Waiting after every bid would add 1 s to each failover.
- **Cost:** Such a call returns 1 s later, although the node is the validator from the start.
- **Left:** The spare still takes itself for the validator until it is told, which deposes nobody. The call still succeeds if the later host took over within the bid's first 0.25 s, or cannot be reached.
- **Tests:** `a_takeover_with_a_held_up_bid_is_confirmed_only_once_a_later_term_could_have_been_heard_of`, and `just bugs -k 3357`.
