# 745. A dead member is sent about six times each block, for a minute (open)

## Cause

A dead member looks like one that can receive and cannot send. Its circle pushes it every set blindly until its address lapses.

## Failed try

Blind pushes were ended after 32 unanswered probes, in place of 108. That made the test pass, and broke `a_silent_address_gets_every_block_from_the_moment_that_it_answers`.
It would also leave a member that cannot send with only the first wave after about 12 s. It was undone.

Left to try: stop at an ICMP "port unreachable". That covers a dead process and not a dead host, and a stranger can forge it.

## Tests

`a_member_that_has_been_dead_for_half_a_minute_is_sent_little_more_than_a_live_one` is expected to fail. It counts 2,321 shreds against 639.
