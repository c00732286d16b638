# 3406. One member without stake turned off a leader's law

**Found** by a review of the design, and shown on real processes by an independent test of the system's limits. False receipts kept a leader from finding that its uplink was full, and 0 to 5% of its blocks were on time.

**Cause.** The better of two medians counts, and one was weighted by what each peer *said* that it had handled.

**Fix.** A peer's word counts only up to what this node has numbered for it and has not been told of. That allowance lapses after 10 to 20 s. A peer without stake has no weight, and is no witness. Honest peers with stake weigh what they did.

**Tests.** `receipts_that_claim_more_datagrams_than_were_sent_hide_no_limit` and `a_flood_with_false_times_from_members_without_stake_hides_no_limit`.

**Tried, and [not merged](../unmerged/flow-weights.md):** each flow weighs just what this node has sent, and no peer has over a third of the weight.

**What is left.** A liar with stake can claim all that it was sent, while honest peers get only a part. So at three times the link's rate, liars that are sent a quarter of the traffic own the median. One that has saved its allowance up needs less, for some seconds.
On the way in, a member with stake that sends a node half of its datagrams can hide a queue by false times.
