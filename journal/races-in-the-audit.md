# Races in the audit, found by reading

## The problem

CI had failed three times on a trial of real processes that assumed more than a node promises ([the earlier cases](checks.md#two-races-in-the-audit)).
Repeated runs do not find a race that comes once in some hundred. So we read the audit, the history test, the ecosystem check and the simplex example,
and asked of each assertion what else a correct node may do there.

## What changed

No promised limit, size, loss or seed changed, and no workload shrank. Where we could, we forced the race with a delay, and ran the old test and the new one under it.

| test | what it assumed | what it does now | under a forced delay |
| --- | --- | --- | --- |
| `wrong_calls_are_refused_or_given_up` | That a node still awaits a made-up root at the next call. The running engine may meanwhile root a block of that node, which then gives the root up (T3). | The engine halts for those two calls. | With 2 s between them, the old failed and the new passed. |
| `crashes_mid_block` | That the thread which kills the leader is done once the events end. It could still close the next process's channel. | It waits until the kill has returned. | With 0.5 s before the close, the old failed in all three forms and the new passed. |
| `an_honest_leader_cannot_be_framed` | That the audit's own listener has read the first set once the nodes have the block. | It waits for that set. | With the listener held for 2 s, the old failed and the new passed. |
| `blocks_that_do_not_connect` | That the archive keeps up with a block every 50 ms or so. But the limit never refuses a live write (D8). | It sends a block once the node has made room for three, of the four that it must free. It also measures after every block's verdict, and not only after the last. | With 100 ms for each of the archive's opens, the old failed at 2.19 MB of 2 and the new passed. Both passed at 30 ms. |
| `smaller_than_the_chain[clock]` | That 60 blocks of 8 MB are rooted in 60 s, before the node under test starts. On a busy machine the leaders refuse some (O4). | It waits for the same 60 blocks, with 60 s for each, as its other form does. **This wait is longer than it was.** The waits for catching up are unchanged. | The old failed by itself on a loaded machine. |
| `only_a_nodes_own_archive_is_used` | That a status shows the folder's size at once, and the fault's end together with it. The size is measured every 250 ms, and the fault ends only after a whole step of moves. | It waits for each. | not forced |
| `another_keys_block_is_voided` | That the fourth node has pruned a block once a quorum of three has gone on. | It waits for that node's `pruned`. | not forced |
| `subscribers_resume_with_no_gap` | That `connected` is replayed for a fork that was dropped before the subscription. The .proto says that it is only if its parent's is. | It does not await that one event of such a fork. | not forced |
| `only_the_node_whose_link_is_much_slower` | That the log has the warning once the gauge does. The log has a thread of its own. | It waits for the line. | not forced |

## The test of an epoch at every height

We printed how near this test came to its limits, which are 7 MB of memory and 1 MB of disk over 300 epochs. That showed two more faults.

- **It measured before the node had warmed up.** The store now takes a huge page only after 16 MB of transfers. Two of them, or 4.2 MB, came between heights 120 and 160, and so counted as growth since height 100.
  At `8990eee0` five runs grew by 5.0 to 7.1 MB, and the last of those figures is a failure. In three runs to height 800 no third huge page came, and memory ended at 30 to 31 MB.
  The memory form now has 200 epochs before the same 300, under the same limit. Six runs grew by 2.1 to 3.1 MB.
- **It sampled what falls a moment later.** Holes are made after the record that forgets an epoch, so three samples of twelve had 0.3 to 1.8 MB on disk that was gone a second later.
  Memory has passing peaks of 10 MB or more in long runs, at `b8c68b76` too. We did not trace those. Both forms now wait until the figure is under the limit, which lasting growth never is.

## What is left

- `smaller_than_the_chain[clock]` can still fail on a starved machine, and then the node is at fault ([bug 203](bugs/203-a-starved-node-still-goes-over-160-mb.md)).
  Its leaders held up to 158 and 183 MB in two runs at loads of 200 to 370 on 32 cores. The limit is 160.
  With priority over that load, and only up to the first catching up, they held 123 to 133 MB at both `b8c68b76` and `8990eee0`.
- `an_engine_that_awaits_each_proposal` measures the folder while live blocks arrive, so an archive thread that stalls can take it over the limit. It reached 5.5 MB of 6 in one run on a loaded machine.
  Holding the engine back would hide the fault that the test is for.
- Several trials must act before a fixed slot, or while a slot is live. They have about 3 s or more to spare.

## Wrong guesses

- That the stop on [a key in use twice](hot-spare.md) would catch trials that restore a disk. Their floors are true and are stored, and the one with a false floor has a signer that refuses.
- That the random cluster id would sometimes leave `test_trust.py` too few shreds. In 600 draws the crook was the parent of at most 25 of 64, where 32 may go.
