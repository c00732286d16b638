# 317. A slightly slow clock hides a stall

## How it showed

An independent tester found it on real processes, at `ac9edcc`. It is older, and is what is left of [bug 289](289-followers-with-slow-clocks-kept-each-other-ready.md). Followers whose clocks were 2.2 s slow were ready, about 3 s behind.
Then their disks failed. They said ready until a block that they lacked had been final for up to 6.5 s, and one was over the promised 5 s in 5 of 6 rounds.
With right clocks the longest was 4.4 s, and with clocks 0.4 s slow it was 4.7 s.

## Cause

A tip counts as from the future only if its slot starts over 2.5 s later: a slot is live 1.5 s before its start, and the margin is 1 s. A smaller error goes unnoticed, and adds to the time that it takes to find a stall.

## Tests

These are expected to fail:

- `followers_with_clocks_two_seconds_slow_and_full_disks_stop_being_ready_within_five_seconds`
- `followers_with_clocks_one_second_slow_and_no_shreds_stop_being_ready_within_five_seconds`

`followers_with_sound_clocks_stop_being_ready_within_five_seconds_of_a_stall` is their control, with clocks that are right or 0.4 s slow.

## Failed tries

Three rules were tried, alone and in pairs, on five seeds. The clocks were 1, 1.4, 1.8 and 2.2 s slow, in that order, and each run ended at its first wrong answer.

- No margin, so that a tip is from the future as soon as its slot is not live. It still failed at 1 s, where every tip is live. It would also make more followers doubt sound clocks.
- The next block counts as overdue 3 s after an upstream first named a block that the follower lacks, whatever the clock says. It still failed at 1 s.
- The next block counts as long overdue while the disk fails. That mended full disks at 1 and 1.4 s, but not at 1.8 s, even with no margin. It does nothing for lost shreds.

At 1.8 s a follower gets its blocks by repair, and is about 3 s behind before it stalls. A survey takes 3 s more, so no rule that waits for one is in time. The follower would have to be unready whenever
an upstream names a block a little early, which one liar or one fast clock could then bring about.
