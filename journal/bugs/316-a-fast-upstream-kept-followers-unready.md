# 316. An upstream with a fast clock kept followers unready

## How it showed

An independent tester found it on real processes, at `ac9edcc`. The fix of [bug 289](289-followers-with-slow-clocks-kept-each-other-ready.md) caused it. That fix stays, since it ended a wrong answer, and this bug costs only availability.

Two followers each named a validator and each other, and a third followed the first. The clock of the first one's validator was 5 or 10 s fast, and it led its slots by that clock. Roots were named 32 blocks late.
The first follower was then `Behind` for 25 to 74% of the time, and the third `Isolated` for 7 to 48%, in 5 of 5 runs. Their tips were at most 1.3 s behind. The build before was always ready.

## Cause

The validator's tip is always from the future, so the first follower doubts its own clock for good. It is then ready only while the second one's depth is settled.
But it gets the early blocks first, so the second keeps moving its feed to it. Each move makes the second one's depth grow, which unsettles it for 1.5 s.

## Fix

A follower that counts its depth from the upstreams that vouch for it feeds none of them. The second follower thus stays with its validator. Two that have only each other still count their depths up, since that goes by offers and not by feeds.

## Tests

`followers_with_an_honest_way_are_ready_beside_a_validator_whose_clock_is_fast` fails without the fix. In 16 variants of it, the first follower was unready in up to 66% of the slots before, and in none after.

The case was run again on real processes, once with each build. The first follower was `Behind` for about 40% of the time before, and all were always ready after. A pair with clocks 8 s slow still stops being ready.

## Cost

Such an upstream loses a feed that it has from that follower, and avoids it for 30 s. It takes another feed, or goes on by repair.
A pair that names only the fast validator and each other is still not ready. That is the cost of the fix of bug 289.

## Failed tries

Looking for the asker among the vouchers by its index changed nothing. A node has one index as an upstream and another as a follower, so the keys are compared.

## Review

An independent tester attacked the fix on real processes, at `f0d1b61`, and found no wrong `ready` and no follower that stayed unready.
The tester did find [bug 319](319-a-follower-refused-its-sibling-a-feed.md), which this fix caused, and which is open. The fix stays, since this bug took one fault and that one takes two.
