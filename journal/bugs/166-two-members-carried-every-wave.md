# 166: Two members carried every wave, and crashed

Found by an independent tester of the fix of bug 139, which caused it, on real processes.

## How it showed

Among 20 nodes with stakes of `zipf:10`, on links without a limit and at 15% loss, the two richest crashed in mid-slot. A block was then late at nearly all nodes, on 5 seeds of 7. There was no attacker.

## Cause

Beyond four times, the limit by stake was lifted only to spare links. Two or three fast links can carry everything, so the later waves too went through the dead, until probes noticed.

## Fix

The limit is also lifted until it takes six members to carry a wave, and a ninth of all, since a tenth may crash. Section 7 and the audit's second implementation follow. No golden vector changes, so none pins the new term.

## Tests

`late_blocks::blocks_are_on_time_although_the_few_with_stake_crash`, whose four seeds were late without the fix, and `trees::the_richest_tenth_does_not_carry_a_wave_alone_however_fast_its_links`.

## Cost

The trees change where stakes are that steep, and all nodes must agree on them. Keys without stake get duty if those with stake are under six or a ninth of all, which widens what is left of bug 139.

## Failed tries

- No limit in the waves that ignore stake left 1 seed of 12 late, and let 52 keys of 60 without stake make blocks late again.
- A bound on one member's share in those waves alone left 1 seed of 12 late at an eighth or a sixth, and 2 at a quarter.
- An eighth in all waves mended this, but gave the 52 keys enough duty to make blocks late.
- A sixth, whatever the number of members, was late on 5 seeds of 5 when 12 of 120 crashed.

## Review

An independent tester reran the case on real processes at `dc5bd0c`, attacked the fix, and found no new fault in it.
