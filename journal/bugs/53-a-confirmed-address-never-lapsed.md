# 53: A confirmed address never lapsed

## How it showed

A validator gave its address up and kept its key. Ten minutes later, 300,000 bytes of requests from elsewhere drew 426 MB in a minute from one node.

## Cause

Nothing ever cleared the mark of a confirmed address. `acace3a` had replaced the test that an old answer keeps no address alive.

## Fix

An answer confirms an address for 60 s from when its challenge was sent, so replayed and withheld answers add nothing. After that the address has one
allowance, like a new one. A node that sends to an address challenges it again from 30 s on, so an honest member has half a minute to be heard.

## Tests

- `lapsed_addresses::requests_from_elsewhere_cannot_aim_a_stream_at_an_address_that_has_been_silent_for_ten_minutes`
- `silent_addresses::replaying_an_old_answer_does_not_keep_an_address_alive`, which is back, with the lifetime of 60 s
- `silent_addresses::an_address_that_goes_on_answering_is_never_refused_a_packet`, for the renewal

## Cost

One probe and its answer every 30 s between two nodes of which one sends to the other: at most 67 a second for a node among 2,000. A node that has been
down or unheard for over a minute is sent no waves until it has answered a challenge, as is already so for one that was down from the start.
What a node keeps for each member grows from 12 bytes to 32, which is 2 GB more for a simulation of 10,000 nodes.

## Failed tries

None.

## Review

An independent review looked for a way to prolong a confirmation by replayed or withheld answers, by reading, and found none. `replaying_an_old_answer_does_not_keep_an_address_alive`
looked only at one slot after 80 s. It now allows no shred from 64 s on, and fails if the lifetime counts from when the answer came. The test of that name
that `acace3a` removed allowed 4 s, under rules that have gone.
