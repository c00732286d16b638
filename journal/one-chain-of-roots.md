# The trail follows one chain of named roots

## The problem

A node fetched every root that its client had named, oldest first, though it can check none of them before it has their headers. Wrong roots in early slots so took
the trail's window, repair's pace and a full disk's reserve. Each fix added a rule: a second window, turns for it, a longer patience while busy, a pass that traced last, and
the first block of each rival. Six of the group's 13 bugs were made by those fixes, and five marked tests still failed
([245](bugs/245-wrong-roots-held-up-the-right-ones.md), [265](bugs/265-a-traced-dead-fork-holds-up-the-right-roots.md)).

## Options

The first two rows are from earlier prototypes, and were not run again.

| design | result |
| --- | --- |
| The latest call cancels the others. | Ten tests of `doubted_roots.rs` fail. A client that replays an earlier root makes the node give up a true one, which is bugs 93 and 101. |
| The latest call decides what is fetched, all in one map, and the highest waiting root is next. | Three of the five marked tests pass. A target is lost once 256 later roots displace it. |
| **The same with two lineages, a target that is kept apart, and the root named before it next.** | Those three pass. The other two demand a root that wrong ones were named after, and pass once it is named again. |

The trail is one *lineage*: a named root and a sample of its ancestors. A target that is not on it is traced in a second lineage, until that meets the first or a connected block.
It then replaces what it has passed by. So a dead fork leaves the trail before any of the right chain is fetched, and needs no rule for its room or its reserve.

"The highest waiting root is next" was wrong. With a mistyped far root, then a true one, then a replayed old one, the mistyped root would hold up a right one that was named after it.
`a_replayed_root_hands_over_to_the_one_named_before_it_and_not_to_a_higher_wrong_one` guards that.

A trace gives way to a newer call only after it has stood still for 1 s, or roots that come faster than a round trip would never be traced. The longer of the two lineages then stays, so an outage does not cost a long trace.

The first version aimed the trail only in repair's rounds. That failed `a_true_root_is_not_refused_for_having_waited_behind_hundreds`, where 300 calls follow within one round. An idle trail now takes a root at once.

`Turns`, `to_trace_last`, `rivals` and three constants are gone. Any number of wrong roots now cost two open requests for headers, where they cost 72.

## What it costs

A right root is no longer found by itself if wrong ones are named after it: name it again. A wrong root whose chain is real delays the next by as long as it takes to trace.
Bugs 105 and 216 are not fixed. They are now what the documents say.

## Tests that were rewritten

Each keeps its fault and its total time.

| was | is | asserts now |
| --- | --- | --- |
| `a_right_root_is_found_between_wrong_ones_that_were_named_after_it` | `a_right_root_between_wrong_ones_is_found_once_it_is_named_again` | not refused; rooted once named again |
| `a_right_root_is_found_between_wrong_ones_on_a_slow_link` | `a_right_root_between_wrong_ones_is_found_on_a_slow_link_once_it_is_named_again` | the same |
| `a_right_root_is_rooted_although_thousands_of_wrong_ones_were_named_after_it` | `a_right_root_is_not_given_up_although_thousands_of_wrong_ones_were_named_after_it` | the same |
| `a_wrong_root_is_refused_although_seventeen_thousand_were_named_after_it` | `a_wrong_root_that_seventeen_thousand_were_named_after_gets_its_outcome_on_asking_again` | the call gives the outcome |
| `a_mistyped_root_is_given_up_once_an_earlier_one_has_been_rooted` | `a_mistyped_root_outlasts_the_rooting_of_an_earlier_one_until_it_is_taken_back` | it stays until `last` is set |
| `the_second_window_does_not_hide_that_traced_roots_are_unserved_on_a_slow_link` | `traced_roots_that_nobody_sends_stay_unserved_on_a_slow_link` | only the name changed |

## A bug that the change made

The target was left in place when it was rooted. If a later root went to the disk in the same write, the target then looked lost, and got `root_refused` after `rooted`.
All of the protocol's tests passed, and one seed of the explorer found it. `a_root_that_is_rooted_on_the_way_to_one_named_before_it_is_not_refused` fails without the fix.
