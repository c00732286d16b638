# 745. A dead member was sent about six times each block, for a minute

## How it showed

The guide to partners listed it as a limit. The test counted 2,321 shreds to a dead member, against 639 to a live one.

## Cause

A dead member looks like one that can receive and cannot send, so its circle pushes it every set blindly until its address lapses. Each pusher drew its indices at random. So they sent 437 shreds of a full set to cover about 210 indices.

## Fix

After 28 unanswered probes, which take about 10 s, the whole circle has noticed the silence. Each member then works out that circle, and sends only its own run of the highest indices (`partners/blind.rs`).
That is 162 different shreds of a full set, which rebuild it at 15% loss without the first wave. A node of `f09f8360` goes on sending its larger, random part.

The first 10 s or so are as before, and a dead member is still sent about twice what a live one is. Less would break the promise to a member that cannot send.

## Failed tries

- Ending blind pushes after 32 probes broke `a_silent_address_gets_every_block_from_the_moment_that_it_answers`, and left a member that cannot send with only the first wave.
- Dividing the sets from the first moment broke `a_node_that_was_never_heard_gets_a_small_block_although_it_loses_most_of_a_round`.

## Tests

`a_member_that_has_been_dead_for_half_a_minute_is_sent_little_more_than_a_live_one` failed before, as marked. `a_member_that_has_long_been_silent_gets_blocks_in_time_while_a_fifth_withholds` guards against the opposite fault.

## Cost

A member that has been unable to send for over 10 s has less in reserve. It now depends on the first wave if it loses over a fifth of the pushes.
