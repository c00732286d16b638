# 183. A step of the clocks takes a true launch back

## How it showed

An independent tester of the fix of bug 167 found it on real processes, at `dc5bd0c`.
No client had named a root. All clocks were stepped and put right, and the nodes then said `Unconfirmed` until they were given a call. After a launch over two minutes early, a step back of 1.5 s was enough.

## Cause

The fix of bug 167 forgets for good that a node has been ready, once a step puts that moment outside the launch. That fix stays, since its bug was a wrong answer.

## Fix

The node keeps that moment, and judges it anew by the clock as it is set now (`readiness/launch.rs`). So a clock that is put right gives the launch back. The moment may lie two minutes before the launch's
beginning, since a node that starts early is ready at its very edge. Once the node has been ready with its client's word, no step takes anything back.

The launch's end has no such slack. It would let a clock that was slow pass for right, after the launch had really ended.

## Tests

`a_launched_cluster_is_ready_again_once_its_stepped_clocks_are_right`, which was marked, and `a_small_step_back_does_not_take_an_early_launch_back`.
`no_step_takes_a_launch_back_once_the_clients_have_named_a_root` bounds the cost. In reruns of two of the tester's cases on real processes, a step of 60 s and back and one of 1.5 s after an early launch,
all nodes were ready within half a second of the clocks' being right.

## Cost

None of its own. A step that is never undone, as after a machine's suspend, still looks just like the setting of a wrong clock. If no root was ever named, a node that no peer vouches for then needs the call. That is [bug 207](207-setting-a-slow-clock-takes-a-launch-back.md), which is open.

## Failed tries

None.
