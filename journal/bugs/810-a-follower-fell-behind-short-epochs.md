# 810. With an epoch at every height, a follower was never ready

## How it showed

An independent tester found it, on real processes. It showed with slots of 50 ms, and with lanes and a root 14 slots back.

## Cause

The follower fetched one epoch in 100 ms, and only among the 48 or 12 that its upstream named.

## Fix

The 32 parts of an answer run on through the following epochs. If the list of names may have been cut short, the follower also asks for the slot after its last epoch.

## Tests

`a_follower_keeps_up_with_a_hundred_epochs_a_second_however_far_behind_the_root_is`.

## Cost

Up to ten small requests a second. The rate is at most 320 parts a second from each upstream, or 2,560 validators' entries.
