# 466. A member that claims to lack everything is pushed about 15 times the block (open)

## Cause

Partners do not coordinate, and one honest partner must be enough. So each of the eight is willing to send two sets' worth, and nothing shows that a status is false.

## Failed try

A fifth of that limit makes `claiming_a_huge_shortfall_draws_no_more_than_the_last_resort` pass. It breaks `one_honest_partner_is_enough_when_the_others_withhold` and
`a_block_that_only_the_next_leader_was_given_reaches_everyone_without_repair`, so honest blocks would be late to save a liar's bandwidth. It was undone, and the test stays marked.

A partner cannot tell a liar from a ward whose other partners withhold. So no limit below one set for each partner, and eight in all, keeps the promise.

## Why no fix is possible

Letting partners coordinate does not help either: seven withholders would say that they have pushed, just as seven honest partners of a liar do. The eighth sees the same in both cases, and must send a whole set in the first.
A ward may also tell every member of its circle that it is a partner, so the true bound is two sets from each of about 64. Each gives it only spare capacity, and only its fair turn among the wards.
