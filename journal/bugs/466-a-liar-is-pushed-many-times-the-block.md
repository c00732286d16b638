# 466. A member that claims to lack everything is pushed about 15 times the block (open)

## Cause

Partners do not coordinate, and one honest partner must be enough. So each of the eight is willing to send two sets' worth, and nothing shows that a status is false.

## Failed try

A fifth of that limit makes `claiming_a_huge_shortfall_draws_no_more_than_the_last_resort` pass. It breaks `one_honest_partner_is_enough_when_the_others_withhold` and
`a_block_that_only_the_next_leader_was_given_reaches_everyone_without_repair`, so honest blocks would be late to save a liar's bandwidth. It was undone, and the test stays marked.

A partner cannot tell a liar from a ward whose other partners withhold. So no limit below one set for each partner, and eight in all, keeps the promise.
