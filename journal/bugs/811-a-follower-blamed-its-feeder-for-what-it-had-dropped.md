# 811. A follower blamed its feeder for what it had dropped

## How it showed

The tester of clients made full blocks final four slots late, with slots that follow consensus. A follower without an engine was ready at 25 of 300 probes, and changed its feeder 56 times in 69 blocks.

## Cause

Such a follower cannot check a shred until a root covers it, and has room for under four blocks. It dropped the oldest, waited for the feed to bring that block, and then took its own repair for a sign of withholding.

## Fix

The node remembers of which slots it has dropped the feed. It repairs those at once, and they count for nothing against the feeder. More room would only have moved the limit.

## Tests

`a_follower_stays_ready_and_keeps_its_feeder_if_finality_takes_more_blocks_than_it_can_keep` fails without the fix. The script is `clients/trusted_follower_slow_finality.py`.

## Cost

Such blocks still cross the link twice. A feeder that floods unopened slots with junk is not judged by those slots, whose blocks then come by repair.
