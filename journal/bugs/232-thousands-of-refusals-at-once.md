# 232. Thousands of refusals at once do not all reach a subscriber (open, as part of bug 216)

## How it showed

An independent tester of the fix of bug 216 found it on real processes, at `f97f98a`.
16,000 roots that nobody has were named, and taken back at once. A subscriber that resumed when it was cut off got 6,898 refusals. With 6,000 it got all.

## Cause

A subscriber may be 4,096 events behind, and a replay has only the latest 2,048 refusals.

## Fix

None. Naming such a root again gives its outcome. Left to try: refuse them a few hundred at a time.

## Tests

It has none of its own. That of bug 216, which is expected to fail, shows a root without an outcome.

## Cost

None.

## Failed tries

None was built.
