# 130. A ledger's founders said ready on empty disks, long after others had joined

## How it showed

An independent tester of the core found it on real processes. An hour after genesis, an epoch had left the members of the validator file, one or three, with a small share of the stake.
They all lost their disks, and said ready with genesis as their tip, while the others went on. A `Publish` on genesis succeeded.

From reading, the tester also noted that a `[start]` in the config made a wiped node *informed* without any call. A test showed that too.

## Cause

The epochs went with the disks, so the nodes took the file's set for the running one. The fix of [bug 29](29-nodes-on-empty-disks-gave-up-the-chain.md) let uninformed nodes become ready
once every member had answered. That shows nothing if the list of members is what was lost.

A start from the config or the disk went through the same call as one that a client names.

## Fix

After the launch, the exception is gone: without vouchers, a node is ready only once it and two thirds are informed. `Protocol::recall_start` takes a start that was written down earlier, and informs nobody.

No narrower rule is sound. Take two runs in which the file's members restart on the same disks and get no call. In one they are the whole cluster. In the other an epoch has replaced them
since those disks were copied. They get the same bytes in both. A `last_slot` does not help, since the next epoch may begin before it. Nor does one informed member: it may be a liar, or have been cut off before that epoch.

## What remains

At first the exception stood in the two minutes after genesis. The third fix of bug 29 has since removed it, and confined the launch to a node's very first start.

## Tests

`founders_that_have_become_a_minority_are_not_ready_on_empty_disks`, `…_on_old_disks` and `a_start_that_was_written_down_earlier_does_not_inform_a_node` fail without the fix.

Some older tests demanded the wrong answer, since their nodes could not tell their run from this bug's. They keep their faults, limits and checks, and gain a call:

- `nodes_that_all_answer_each_other_need_no_word_from_their_clients` is now `…_need_only_a_word_from_their_clients`.
- The five tests of `the_only_holder_falls_silent` and `assert_awaits_the_holder` ended by demanding readiness. They now demand that the node has fetched the chain with no call and says `Unconfirmed`, and that it
  is ready 1 s after the root is named.
- Two tests of replays in the node's `streams.rs` start a sole validator on an empty disk four minutes after genesis. They first say that nothing is final.
- When the audit settles, it names the root to a node that says `Unconfirmed`, within the limits below.

An independent review found the changes to `the_only_holder_falls_silent`, `assert_awaits_the_holder` and `streams.rs` as strict as before. It faulted two things, both mended since:

- The audit named the root to any node that said `Unconfirmed`. That was an excuse, since it would have rescued a node that was wrongly stuck. It now makes the call only from two minutes after genesis,
  to a node that has been neither ready nor told since it started, while at most a third of the stake is ready.
- No test was left of every member's answer under loss. `nodes_that_all_answer_each_other_during_the_launch_need_no_word_from_their_clients` is that test. Its nodes restart with a root, since without one they would count as informed.

An independent tester of the fix found [bug 167](167-an-unset-clock-passed-for-the-launch.md) and [bug 170](170-the-guides-left-nodes-unconfirmed.md).

## Cost

A cluster that restarts as a whole, or first starts, over two minutes after genesis is not ready and does not lead until two thirds have been given the root, or told that there is none. So it is for a sole
validator, and for any that restart while at most a third of the stake stays ready. The guide already told clients to name the root whenever they connect.

## Failed tries

None.
