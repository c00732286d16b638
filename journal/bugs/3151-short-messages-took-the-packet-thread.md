# 3151. Short messages took the packet thread

- **Found by** an independent test of the core, on real processes.
- **Seen:** One member sent 250 Mbit/s of fingerprints, 88 to a datagram. The node sent 5 million answers, and lost three quarters of an honest validator's votes.
- **Cause:** No budget covered the number of a peer's messages, or the questions that fingerprints draw.
- **Fix:** [Each message is charged to its sender before it is parsed](../budgets-of-messages.md), and a peer is asked at most 400 questions a second. The node now sends 5,412 datagrams, and loses no vote.
- **Tests:** `floods.rs`, `a_flood_of_strange_fingerprints_draws_few_answers`, and three in `link/src/envelope/tests.rs` that name this bug.
- **Cost:** About 15 ns for each message. Shreds are not charged.
- **What is left:** Each peer has its own budget, so a dozen hostile members together can still fill the thread. So can enough small datagrams of one, since each must be read and authenticated.
