# The planner was too hopeful

The planner's tests against the simulator found this.

## Near 50% loss

**Cause.** The model counts shreds and not time, so its cliff was much steeper than the real one, on both sides.

**Fix.** Beyond 25% loss it averages over a spread of losses, whose deviation is 13.5% of the excess, and whose mean is 0.3 deviations lower. That is fitted to the first row below, and is no model of time.

| late blocks, among 60 nodes, at a loss of | 46% | 48% | 50% | 52% | 54% | 56% | 58% | 60% | 62% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| simulated without zones, of 24 | 0 | 0 | 1 | 1 | 3 | 8 | 12 | 20 | 24 |
| simulated with zones, of 20 | 0 | | 1 | | 3 | | | | |
| the planner before | 8e-9 | 2e-6 | 1e-4 | 0.5% | 10% | 69% | 99% | 100% | 100% |
| with a deviation of 10% | 7e-5 | 0.2% | 3% | 12% | 32% | 58% | 76% | 91% | 95% |

A later build had one block of 24 late at 48%, so 10% was still too little. It had four late at 56%, so the middle was too early.

**Test.** `its_chance_of_a_late_block_follows_the_simulator_down_the_cliff`. The old figures are far outside its bounds at 50% and 60%.
It takes over the bound on the width from `it_finds_the_loss_at_which_blocks_become_late`, which was wrong: that wanted the chance to go from 0.01% to 99.9% within twelve points, and the simulator's does not.

**Cost.** A plan for over 25% loss takes up to nine times as long.

## Blocks that go in one hop

**Cause.** The planner took every block to be relayed, and so counted one copy where a leader of eight sends seven.

**Fix.** It asks the leader's own rule, with each member's link, and counts every copy in the bandwidth to lead. Its chances of a late block are still those of a relayed one.

**Test.** `it_predicts_the_traffic_of_a_leader_that_sends_in_one_hop`, which also checks the old figure of under three copies with `direct = false`.

**Cost.** None.
