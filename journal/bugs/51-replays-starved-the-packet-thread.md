# 51. A local user's replays starved the packet thread

## How it showed

A user without the token sent `Subscribe` with `from_slot`, and cancelled each call at once. Blocks of 8 MB then completed 1.6 to 3 s or
more after they had been published.

## Cause

Each such call copies up to 2,048 events on the packet thread, and a turn handled all 256 commands of the mailbox before it read the socket.

## Fix

Replays, lists of forks and tables of peers share one place in the mailbox, which a command keeps until it has been handled, even if it is
cancelled. So a turn handles at most one. Without the token, they are also limited to 100 a second (bug 50). Under the same attack, ten
blocks of ten completed within 0.1 s.

## Tests

`replays_that_anyone_may_ask_for_do_not_keep_the_packet_thread_from_its_socket`, which counts allocations.

## Cost

Such calls that are made together take a turn each.

## Failed tries

None.

## Review

An independent review read the fix, and found only what bug 49 records. The test had only lost its mark, and runs in virtual time.
