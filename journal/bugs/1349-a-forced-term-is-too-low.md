# Bug 1349: a forced term could be below one that a spare knew

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** The validator died in term 2, and a third host was forced, in term 1. That refused to hand over to a spare that knew of term 2.
- **Cause:** Without a signer, a spare hears of no other host's term. A handover took every higher term for a later one.
- **Fix:** Each host records when it learned of its term, and a bid says so. A validator whose term is the younger hands over, in a term above both.
- **Test:** `a_forced_host_hands_over_to_a_spare_that_knows_a_higher_term_only_if_that_is_older`, and `just bugs -k 1349`.
- **Cost:** A ticket grows by 8 bytes. That refusal now rests on the hosts' clocks. It matters only if a replaced host runs as the validator, against the promise of `--force`.
