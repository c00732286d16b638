# 862. A follower skipped the epochs that passed while it was down

## How it showed

An independent tester found it, on real processes. A follower had the whole chain, and never confirmed a proof of such an epoch.

## Cause

It fetched only the epochs that its upstream named, which are those from the upstream's root on.

## Fix

It also asks for the first slot of each gap after an epoch of its own. The upstream answers with the first epoch that has not ended by then. The bytes on the wire are unchanged.
An older upstream answers only if an epoch begins at that very slot, which is the usual case.

## Tests

`a_follower_gets_the_epochs_that_passed_while_it_was_away_and_seldom_asks_for_a_true_gap`.

## Cost

A gap that the upstream has too draws up to 32 packets every 30 s. A new follower fetches the 64 epochs that its upstream keeps before its root. It cannot get those that the upstream has forgotten.
