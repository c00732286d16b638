# 67: With steep stakes a few links got all the duty

This bug is fixed where nobody attacks. Under withholders, 1 of 20 fresh seeds of `one-whale-leads` still had one node of 89 late, by repair after 3.3 s. That has not been traced.

## How it showed

Among 60 nodes with stakes of `zipf:6` every block was late, with no fault. Where one validator with three quarters of the stake led, withholders with a tenth made blocks late on 3 seeds of 8.

## Cause

A member's budget was capped at 256 times its share of the stake, and budgets that were too small were then stretched alike. So a few links were given many times what they carry, while
most stood idle. Even the waves that draw their heads "equally from all keys" went through the few with stake.

## Fix

The limit by stake gives way first: it is lifted until the members can carry the wave with none over its share, and no link stretched by over a half. A wave that ignores stake has no such limit.
Section 7, the vectors and the audit's second implementation follow.

## Tests

`trees::no_link_is_overfilled_while_those_of_members_with_little_stake_stand_idle`, `late_blocks::blocks_are_on_time_although_most_stakes_are_tiny` and `…_one_validator_has_most_of_the_stake`.

## Cost

The trees change, and all nodes must agree on them. Keys with next to no stake now head every other later wave like any key, and get duty in the rest if the others cannot carry it.
Before, that took about 0.4% of the stake. A leader with three fifths of the stake still demotes nobody, and the threat model now says so.

## Failed tries

Lifting the limit only until the budgets added up to two thirds of the need mended `steep-stakes`. But it counted the attackers' fast links in full, and `one-whale-leads` stayed late on 1 seed of 8.
