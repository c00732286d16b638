# 362. An old block made a replaying node current

If slots follow consensus, a node dated its root by the first shred that came unasked of that slot, or of its tip's. A peer that sent an old block
again so made a node current that was 24 s behind. A leader could do the same by building on the replayed root.

A header has no time, so nothing in a shred says that it is new.

| option | verdict |
| --- | --- |
| Believe a broadcast only if several peers or much stake brought it. | Not built. It is one more rule on a guess, and a follower has only one source. |
| Sign the time into each header. | Not built. It needs agreed clocks, which this schedule avoids, and a hostile leader still signs a fresh time on an old parent. |
| A separate call for replayed roots. | Not built. An engine that forgot it would get the wrong answer. |
| **Only a root that is named as the last has an age.** | The call existed. It deletes the table of broadcasts, the arrival times of waiting packets, and two calls from the packet path into readiness. |

This changes a promise. An engine that names every root plainly is ready, and never current, and the reason says what to call. On the clock nothing changes.
The call also takes back later roots that are still being fetched, so an engine must make those calls in order.

`currency::a_peer_that_sends_an_old_block_again_…` failed before. `a_leader_that_builds_on_a_replayed_root_…` and `a_root_that_is_named_again_as_the_last_…` are new.

| changed test | how |
| --- | --- |
| `a_root_that_needed_repair_makes_a_node_current_if_it_heard_part_of_the_broadcast` | It is now `…_once_it_is_named_as_the_last`, with the same fault. |
| `an_engine_that_replays_old_decisions_…` | Stricter: no fault is excused from "never current". |
| `a_root_that_does_not_come_ends_currency_…` | It still names the later roots plainly at the node under test. |
| `Net::finalize`, the simulator's client, and `followers_without_clients_…_under_consensus` | Under consensus they name new decisions as the last. The launcher does on either schedule. |
| The explorer's engine | The same, for 60% of new decisions and for all once the faults have ended. Under consensus, that now often takes a mistaken root back before the chain passes it. |
