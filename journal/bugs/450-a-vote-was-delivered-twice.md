# Bug 450: a replayed vote was delivered twice

## The problem

A refused vote was sent again with its first time on the receiver's new clock. The sender worked that time out from its own monotonic clock, which stands still during a suspension. So a replay could make it
date a delivered vote after the receiver's restart. The rule that guessed a suspension from the distance between two clocks failed beyond 30 days, and whenever a restart hid the distance.
Both cases had only been reasoned. Both delivered a vote twice in virtual time:

- `votes::a_vote_is_not_delivered_twice_if_its_receiver_restarts_while_its_sender_is_suspended`
- `votes::a_vote_is_not_delivered_twice_if_its_sender_is_suspended_for_months`

Working through the proof showed a third case. Process clocks are drawn from 292 years, so those of two processes that each run for a month overlap about once in 1,800. The later one then takes
the earlier one's recorded votes. `a_vote_is_not_delivered_twice_when_a_later_process_clock_comes_to_show_its_time` builds that coincidence.

## Options

Only the last was built.

| option | |
| --- | --- |
| Count suspensions by the boot clock or the wall clock | A paused virtual machine can stop all its clocks. |
| The receiver saves what it has delivered | A transport has no disk. |
| A new process announces itself to every member | It would save the round trip below, but not make sending again safe. It costs a packet for each member at each start, and needs its own guard against replays. |
| **One datagram of a vote can be delivered, by one process** | Chosen. A vote names the receiver's process, in 8 bytes that come off its limit of 1,400. It is sent again only if it went by wall time, which no process takes. |

"My vote reached a new process" and "my vote was delivered, I was suspended, and a replay reached a new process" look the same to a sender. So no rule can send again in the first case alone.
The fix removed the range of suspensions, the age limit of votes, and the comparison with the process's start.

## The cost

After a member restarts, each sender loses its first round trip of votes to it, unless a probe or a request has already drawn the new clock. Votes could always be lost, and clients send them again.

`a_restarted_node_gets_new_votes_at_once_and_none_that_its_last_process_had` tested the removed rule. It is now `a_restarted_node_gets_new_votes_after_one_round_trip_and_none_that_its_last_process_had`,
with the same faults. The vote that is sent 30 ms after the second restart must now not be delivered, and the next must.
