# 63: a replayed request was answered again, and shut out its sender

## How it showed

If slots follow consensus, a recorded request was answered again whenever its sender had been silent for 1 s. And if the sender's clock had once been ahead, one
request from that time, replayed 100 times a second, had none of its next 600 true requests answered.

## Cause

A node learned each peer's clock from the nonces that it was to judge by that clock, so a replay moved the clock. More widely, nothing in a request came from the
process that answered it. So on the clock too, requests became new again when the node restarted while the asker's clock was ahead, when its own clock stepped
back, and when a follower was dropped and came back. Probes were never compared with the node's start.

## Fix

Each process draws a clock at random, and nonces are times on that clock. Any other nonce draws only `Clock`, which is no longer than what drew it. The asker
takes a `Clock` only for a message that it has just sent, sends that once more, and keeps the offset. Replies repeat such nonces, so old ones match nothing either.
Replays cannot use up these answers: beyond 100 a second for each peer they are still sent, if the link is spare.

The rules that followed a peer's clock, and a step back of the node's own, are gone. The latest nonce of a peer that is forgotten stays for 30 s, by its key.

On the clock, a node that starts without any block still takes wall times from after its start, up to 1 s ahead, until its clock steps. **That is left open, as bug 106,** with a
test that is expected to fail. To close it, every node would take only its process clock, and the test peers that make their own requests would have to learn it.

## Tests

In `replays`: `one_replayed_request_does_not_shut_out_a_node_whose_clock_has_been_set_back`, `nothing_is_answered_again_after_a_silence_or_a_restart_of_either_node`,
`on_the_clock_a_restart_makes_nothing_new_whichever_clock_was_ahead`, `a_step_back_of_the_wall_clock_makes_nothing_new`,
`a_restarted_node_takes_no_recorded_answer_although_its_times_come_round` and `a_flood_of_recorded_messages_does_not_keep_a_restarted_node_from_catching_up`.
In `followers`: `a_follower_that_was_dropped_and_has_come_back_is_not_answered_again`.

The first took any packet for an answer. It now asks again when it is told the time, and needs a true answer 600 times of 600, where 590 did.

`a_listed_leader_cannot_fill_the_gaps_in_the_numbering_with_proofs` failed once the random stream had moved. Its first proof is of slot 0, which is live until a
node's first root is in place, so one node always took it, and the node that was checked escaped only by its jitter. It now waits for the root, and checks all nodes.

## Cost

A new message. One more round trip for the first probe or request between two processes, if slots follow consensus, or the receiver has restarted with blocks or had
its clock stepped. A node keeps its unanswered requests for 5 s. On the clock, a peer whose clock is behind has no probe answered for that long after a node's start.

## Failed tries

Taking wall times only if they are not ahead at all would be exact for an empty disk too. It was not built: the driver reads its clock before its socket, so
on a busy machine timely nonces seem to be ahead.

## Review

An independent review ran the protocol's and the simulator's tests with nodes that take no wall times, as all do once they have restarted with blocks. It found:

- **The fix let a node say that it was ready with its clock an hour out.** Peers used to refuse such a node's polls. Once it knew their process clocks, they answered.
  It now forgets those when its wall clock steps. Test: `a_node_that_knows_its_peers_process_clocks_is_not_ready_once_its_own_is_an_hour_out`.
  A cost remains, by reading: such a node still answers probes by its own process clock, so leaders no longer take it for dead. Nor is a slow drift noticed this way.
- The adversary's floods and leeches still sent wall times. If slots follow consensus, those drew only a `Clock`, so the scenarios had become milder. They now ask by the
  clocks that their honest node has been told. Test: `a_flood_asks_each_peer_by_the_clock_that_the_honest_node_has_been_told`.

It took out five rules one at a time: the random start of the clock, no wall times with blocks, none after a step, the nonces of forgotten keys, and `Clock`s on a
spare link. Each time at least one new test failed. `a_restarted_node_takes_no_recorded_answer_although_its_times_come_round` failed for none of them.
By reading, it found no way to forge or replay a `Clock`, or to draw one that is longer than its cause. It read the changed tests and test peers, and found them as
strict as before, except that `nonces_from_the_future…` now takes a `Clock` for an answer, which is what T4 asks for.
