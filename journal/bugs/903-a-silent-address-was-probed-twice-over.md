# 903. A silent address was probed twice over

**Seen** by CI. With `NET_SEED=1`, one node sent a silent address 28 probes in 4 s, where at most 27 are allowed.

**Cause.** The circle probes a silent peer every 500 ms. The address's own challenges took no notice of those probes, although each carries a challenge too.

**Fix.** Once an address has used up its allowance, any such probe puts off the next challenge.

**Test.** `a_silent_address_is_in_the_end_sent_only_a_few_probes_by_each_node`, unchanged.
