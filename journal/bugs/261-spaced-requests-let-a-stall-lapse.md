# 261. On a slow link, many true roots kept a node from seeking other peers (fixed)

## How it showed

An independent tester found it on real processes. The fix of [245](245-wrong-roots-held-up-the-right-ones.md) had caused it.
While a node was down, an epoch replaced its only peer. Its client then named the last 70 roots, all true. At 20, 30 and 40 Mbit/s the node had no root after 90 or 150 s, and did not set `unserved_slot` (T5, P44).

## Cause

That fix spaced hopeless requests for headers, so that they took at most half of repair's pace. With 64 of them, below about 42 Mbit/s, each then waited for over 5 s.
A stall watches one slot, and lapses after 5 s without a request for it. So it never grew old enough for the node to look for stand-ins, or to tell its operator.

## Fix

The spacing is taken out.

## Tests

`many_true_roots_that_nobody_sends_are_seen_to_be_unserved_on_a_slow_link` in `wrong_roots.rs` fails without the fix.

On real processes the node now catches up in 31 s at 20 Mbit/s, and in 16 s at 40. The earlier build again had no root after 90 s.
With an unlisted follower as the only holder, `unserved_slot` is set after 10 s and stays set, and the node catches up 14 s after the follower is back.

## Cost

The second cause of 245 is back, as it was before that fix. On a link of about 100 Mbit/s or less, some dozens of wrong roots can hold up a right one for minutes or for good. Two tests show that, and are expected to fail.
That takes a client which names many wrong roots, and this bug took none.

## Failed tries

None. Sparing the stall's own request from the spacing might mend both. It was not tried, since it adds a rule to overrule a rule, and true roots would still be asked for more rarely.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found no fault.
