# 27. A follower stayed ready behind a stuck upstream

## How it showed

Its only upstream lacked an epoch, and said that it was not ready. The follower had no block for a minute, and said ready.

## Cause

The answer to a poll was read only for its tip, which was not ahead, so no survey ever began. And a stuck upstream went on
offering a depth, so followers that named each other could vouch for each other behind it.

## Fix

A follower surveys when a polled upstream is not ready. On the clock, a node that is `Behind`, `Isolated` or `NoEpoch` offers no
depth, so its followers move to another feed or find that they have none. An upstream that is not ready is asked again
throughout the survey, since it may only lack its latest root for a moment.

## Tests

`a_follower_does_not_stay_ready_behind_an_upstream_that_is_behind_and_says_so`, `…_that_lacks_the_epoch_and_says_so` and
`followers_that_name_each_other_do_not_stay_ready_behind_an_upstream_that_is_stuck`.

## Cost

A follower cannot begin a feed from an upstream that is catching up. It asks an upstream that is not ready ten times a second.

## Failed tries

At first a node offered no depth in any state but `Ready`. At a launch a follower then took the feed of whichever upstream was
ready first, and not of the nearest.

## Review

An independent review read the fix, and found no way round it.
