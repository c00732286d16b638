# 139: Keys without stake got real duty

Found by a review of the fix of bug 67, which caused it. It is fixed where the validators with real stake can carry full blocks to all the keys, and open where they cannot.
Its fix caused [bug 166](166-two-members-carried-every-wave.md), and since then it is also open where they are under six, or a ninth of the keys.

## How it showed

Among 60 validators on 10 Gbit/s, 40 keys with a millionth of the stake between them withheld. A block then took about 2.5 s, on 4 seeds of 4. At `cfd07c8` the longest wait was 0.2 s.
The threat model says that an attacker needs both keys and stake.

## Cause

The fix of bug 67 lifted the limit by stake until no member had more than its share of the duty. Many keys make every share small, so they forced that lift for nothing. And every other later wave had no limit by stake at all.

## Fix

The limit is lifted at most four times for the sake of shares, and further only to spare links. A wave that ignores stake has the limit too, sixteen times higher. Section 7 and the audit's second implementation follow, and there are two more vectors.

## Tests

`trees::keys_with_no_real_stake_get_no_real_duty_however_many_they_are` and `late_blocks::keys_without_stake_make_no_block_late_however_many_they_are`.
`late_blocks::…_where_full_blocks_would_need_their_links` shows what is left, and is expected to fail.

A test of bug 67 asserted that a wave which ignores stake draws equally from keys with 2e-11 of it, which is this bug. It now asserts the same equality for keys with 7e-6, and also that such a wave overfills no link.

## Cost

The trees change where some keys have next to no stake, and all nodes must agree on them. Honest keys of that kind thin out a rich attacker less.

## What is left

With 20 links of 1 Gbit/s among 60 keys, the duty is shared out for blocks of 8 MB, which those links cannot carry within their caps. So the other keys get much of it, and blocks of 2 MB were late on 6 seeds of 8.
At `cfd07c8` they were on time. No node can tell such keys from the honest ones of bug 67, whose blocks were all late with no attacker, so that fix stays.

The leader has time and rate to spare there, but stops at 528 shreds a set. With the [small rounds](110-hostile-neighbours-starve-later-waves.md#what-is-left-to-try) that were tried for bug 110, all 40 seeds of the test were on time.
Blocks of 8 MB were then still late on 2 seeds of 3, and so were those of 2 MB with 55 such keys of 60.

## Failed tries

Leaving the waves that ignore stake without a limit mended 40 keys of 60, but not 52: 4 seeds of 4 were late.

A leader that left those keys out of its later waves by stake, if the others could carry its block, was still late on 2 seeds of 8 with 2 MB.
