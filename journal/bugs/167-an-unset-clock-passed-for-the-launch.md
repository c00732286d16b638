# 167. Founders whose clocks were not set yet said ready on empty or old disks, and stayed so

## How it showed

Found by an independent tester of the fix of [bug 130](130-founders-were-ready-without-the-chain.md), on real processes. An hour after genesis, an epoch had left the validator file's one or three members
with under 3% of the stake. They came back on empty disks or backups, with their clocks a year back, and said ready at once. Ten seconds after the clocks were set they still did,
100 slots behind the root, and a `Publish` on their tip succeeded.

## Cause

The launch, in which nodes go by each other's word, had an end but no beginning, and took no account of stored blocks. And a node that had once been ready stayed informed,
even when a step of its clock showed that there had been no launch.

## Fix

The launch begins two minutes before genesis, or at genesis for a node that started with blocks.

A wrong clock can also read within the launch. So a node remembers when it first became ready, if that was during the launch. If a step of its clock puts that moment outside the launch,
having been ready no longer informs it.

## What remains

While a wrong clock reads within the launch, the node cannot tell that from the launch, which is part of [bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md).
Since that bug's third fix, this takes a node that has lost its mount file too, and once the clock is set the node no longer publishes. This fix caused [bug 183](183-a-clock-step-takes-a-launch-back.md).

## Tests

These three in `founders.rs` fail without the fix, each with "it was ready without":

- `founders_whose_clocks_are_long_before_genesis_are_never_ready`
- `founders_that_hold_blocks_are_never_ready_with_clocks_shortly_before_genesis`
- `founders_whose_clocks_showed_the_launch_stop_being_ready_once_those_are_set`

`a_small_step_of_the_clocks_does_not_take_a_launch_back` and `a_cluster_that_starts_long_before_genesis_is_ready_for_it_without_a_call` bound the cost.

## Cost

A cluster that starts early is ready only from two minutes before genesis, unless it is told that nothing is final. A node that has run since the launch and was never given a root
is uninformed after a step of its clock of minutes, or less if it became ready near the launch's edge. It then needs vouchers or a call, as after a restart.

## Failed tries

The step also took back the right to lead. But a node of a true launch whose clock jumps ahead looks the same, and two tests in `clocks.rs` require that it can still lead.
