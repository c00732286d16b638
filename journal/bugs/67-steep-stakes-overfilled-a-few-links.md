# 67: With steep stakes a few links got all the duty

## How it showed

Among 60 nodes with stakes of `zipf:6` every block was late, with no fault. Where one validator with three quarters of the stake led, withholders with a tenth made blocks late on 3 seeds of 8.

## Cause

A member's budget was capped at 256 times its share of the stake, and budgets that were too small were then stretched alike. So a few links were given many times what they carry, while
most stood idle. Even the waves that draw their heads "equally from all keys" went through the few with stake.

With that mended, a rerun on fresh seeds found one node of 89 late on seed 1014 of `one-whale-leads`. The first wave had brought it nothing, and three lost probes made it seem down. So it
was left out of the first half of the later waves that went to everyone else. Its own round then never left: since the fix of bug 66, the urgent waves of the leader's next two slots took all the spare rate.

## Fix

The limit by stake gives way first: it is lifted until the members can carry the wave with none over its share, and no link stretched by over a half.
Section 7, the vectors and the audit's second implementation follow. [Bug 139](139-keys-without-stake-got-real-duty.md) has since narrowed that.

After a wide failure, a member that was up within 3 s shares the others' later waves. And when a slot's later waves go first, those of older slots go before them.

## Tests

`trees::no_link_is_overfilled_while_those_of_members_with_little_stake_stand_idle`, `late_blocks::blocks_are_on_time_although_most_stakes_are_tiny` and `…_one_validator_has_most_of_the_stake`.
For seed 1014: `later_waves::a_member_that_has_only_just_fallen_silent_…` and `slots_in_a_row::the_later_waves_of_a_wide_failure_do_not_starve_those_of_an_older_slot`, each seen to fail without its part.
Seeds 1001 to 1020 are now all on time. There is little slack: the worst wait was 945 ms, on seed 1014, and the next 745 ms.

## Cost

The trees change, and all nodes must agree on them. Keys with next to no stake get duty if the others cannot carry it (bug 139). A node that has just died is sent a wide failure's later waves. A leader with three fifths of the stake still demotes nobody, and the threat model now says so.

## Failed tries

Lifting the limit only until the budgets added up to two thirds of the need mended `steep-stakes`. But it counted the attackers' fast links in full, and `one-whale-leads` stayed late on 1 seed of 8.
