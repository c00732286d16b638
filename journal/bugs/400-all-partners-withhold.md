# 400. A node whose eight partners all withhold needs repair (open)

The planner's tests against the simulator show it. A partner is replaced for missing probes, and never for failing to help, so the same node is late with every block.

**Tried, and undone:** substitutes. If a set had stalled 180 ms after its first shred, and no partner was pushing, the node also sent statuses to eight more of its circle, for as long as they helped.
A node whose partners all withheld then got each of five blocks on time. But a former substitute has an overdue ward, and takes that for silent after four lost probes in place of twelve.
So `heavy_loss_is_seldom_taken_for_silence` failed, also if no partner had pushed for a whole second. These are ten runs each of that variant, with 40 honest nodes and 20 blocks at 40% loss, in virtual time:

| | shreds pushed blindly | statuses |
| --- | --- | --- |
| without substitutes | 29,000 to 36,000 | 33,000 to 40,000 |
| with them | 45,000 to 82,000 | 39,000 to 54,000 |

A withholder could also have kept the substitutes away with one useful shred a second.

Left to try: a status that makes a ward for one round only, which changes the wire. Or choose other partners after a block that needed repair, although the first such block would still be late.

`a_node_whose_partners_all_withhold_is_pushed_every_block_by_others`, `it_finds_the_withholding_stake_that_is_too_much` and `it_finds_how_many_keys_an_attacker_needs` are expected to fail.
