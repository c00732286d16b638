# 400. A node whose eight partners all withhold needs repair (open)

The planner's tests against the simulator show it. A partner is replaced for missing probes, and never for failing to help, so the same node is late with every block.

No fix was tried, for want of time. Left to try: choose other partners after a block that needed repair. The first such block would still be late.

`it_finds_the_withholding_stake_that_is_too_much` and `it_finds_how_many_keys_an_attacker_needs` are expected to fail.
