# A search for races in the tests of real nodes

## The problem

CI had failed several times on tests that had passed many times, and [reading them](races-in-the-rust-tests.md) had not found every race. So we tried to force them.
The machine was shared, at a load of 60 to 220 on 23 cores.

## What was tried

| method | runs | what it found |
| --- | --- | --- |
| A preloaded library that delays chosen threads or syncs at random, one core, or random SIGSTOPs | 5,200 | the tests of proofs, of the damaged archive, and of the subscriber |
| A pause of 900 ms after one statement of a test, for each statement in turn | 4,800 | the tests of proofs, and that of the node that is far behind |
| Raised priority and folders in memory, as for [bug 1360](bugs/1360-a-test-of-starts-raced-with-live-slots.md) | 3,400 | the tests of a stopped signer, and of a gap in a lane |
| The history test, whole or cut short | 45 and 30 | [bug 1361](bugs/1361-a-pruned-fork-was-called-damaged.md) |
| The demo and the ecosystem check | 60 and 30 | nothing |

None of these found bug 1360 again, so they do not show that no race is left. Delays of tens of milliseconds on every call also ran a few long tests into their limits.

## What changed

| test | the race | the change |
| --- | --- | --- |
| `a_list_of_proofs_does_not_leave_a_damaged_one_out_in_silence` | A node reads every proof just after its start, and caches the page. A pause of 33 ms before the damage failed the test. | The damage comes before the start. |
| `a_proof_that_cannot_be_read_for_a_while_…` | The same. | The index fails to open for the node's threads from the first moment. |
| `a_block_that_is_damaged_in_the_archive_…` | It awaited exactly four moved blocks, and five moved in 4 delayed runs of 936. In 2 of 2,500 only three did, presumably since the fourth shared a segment with the root. This may be the hang that [bug 743](bugs/743-a-small-limit-was-not-kept.md) met. | It awaits at least four, and that the block after the mended copy has moved. One more block follows that. Since the fix of 743 the root can move too, so its first wait is for at least one block. |
| `a_node_that_is_further_behind_than_its_disk_holds_…` | Until its root was named, the node repaired the live slots, whose blocks do not wait for room (D8). A pause of 300 ms failed 5 runs of 12. | The node hears nothing until the root is named. |
| `a_subscriber_that_stops_reading_…` | Thousands of syncs in a row were one wait of 90 s, and took 17 to 83 s on a busy disk. | Each call is a wait, and their number is bounded. |
| the audit's `only_a_nodes_own_archive_is_used` | Once, a moved block was read while the archive was away. By reading, it came from a segment that was about to be removed, or from memory. Neither was forced. | It waits until the earlier refusal has ended, and then for the cache's second. |
| `a_record_does_not_fence_a_validator_whose_signer_was_stopped_…` | On a fast machine, a spare made its bid before it had heard of the last takeover. | It waits for that. |
| `a_subscriber_that_resumes_from_a_cut_is_told_of_a_gap_…` | The node held the start's parent, and could fill it in before the subscription (D7). | The parent is made up. |

## Wrong guesses

- That the scrub cached the proofs' page. Without it the tests failed as before.
- That calls which are made at once would make the subscriber's events sooner. It was then never cut off.
- That the history test's joiner could hold an ancestor of its start, as in bug 1360. It held none in 115 joins, 40 of them delayed by up to 1 s, so the assertion stays.
