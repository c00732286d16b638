# 480. Overloaded leaders spoil each other's blocks

## How it showed

`blocks_that_the_network_cannot_carry_are_refused_before_any_of_them_is_sent` offers three times what the links carry. It failed on 4, 2 and 3 of 13 seeds in three builds, and any change moves which.
Up to four blocks were begun and then failed as `TooLate`, and as few as 2 of 17 were sent, where the test requires 4. Seeds 0 to 4 passed at `1e09b006`, but the rate there was not measured, so the bug may be older than partners.

## Cause

A leader's turn is taken if an earlier wave is unfinished and any traffic but repair arrives. A wave that has stopped stays unfinished while its slot is live.
So two leaders that have both begun each take the other's shreds for that wave's, and both yield. After 60 ms of silence both go on, and the running slot's leader begins too.
Two leaders also begin together when a turn comes within one trip of a slot's end.

## What was tried

| what counts as an arriving wave | seeds that failed |
| --- | --- |
| all traffic but repair, as it is | 9 of 39 |
| shreds of trees and pushes | 2 of 13 |
| shreds of trees | 4 of 13 |
| shreds of unfinished earlier waves (the commit "Try counting only earlier waves' shreds towards a turn") | 10 of 24 |

The first guess was that statuses keep a turn taken, and the second row rules that out as the only cause. In the last row leaders began while the one before was still sending, probably its top-ups.
The broad count covers those by accident, so a fix must say when a block has really finished.

## Tests

The test keeps its load and limits, and repeats until the fault shows. `nothing_is_sent_of_a_block_that_is_refused_for_want_of_capacity` checks what still holds.

## Outcome

Closed by [deciding a block's turn once](../turns.md) (`5da4f19e`). `blocks_that_the_network_cannot_carry_are_refused_before_any_of_them_is_sent` now passes.
