# The explorer

## The problem

At `4108a70` a review listed 31 ways in which a node lost a rooted block, signed a slot twice, stored a forged signature, answered
falsely or hung. Ten thousand random scenarios had shown three of them. The simulator drives `Protocol` with a model store and a
well-behaved consensus, and these defects were in the store, the archiver, the client's calls and the seams between them.

## The options

| option | why it was or was not taken |
| --- | --- |
| More tests of real nodes on loopback | They take seconds each, cannot crash between two disk steps, and do not repeat. |
| The real store and calls inside the simulator | Its record, checker and threads are built for timing 2,000 nodes. Calls that wait and subscriptions that resume do not fit them. |
| A copy of the node's logic for a rig | It would test the copy. |
| **The node's own code, one step at a time** | Taken. The packet thread's logic became `Core`, and each disk thread's loop body a function. `kestrel_node::rig` calls those by hand. |

Three things in the store made runs differ: its random salt, the clock of its caches, and the archiver's threads. The first two now come
from the `Disk`, and the `Archive` says whether it wants the third.

The clients are async tasks on an executor of 100 lines. Tokio's paused clock was the alternative, but a node's queues have no wakers,
so the rig would have had to poll every node in every millisecond.

The model does not predict a node's answers, since most depend on timing. It keeps what a node was *asked*, which excuses it, and what it
*confirmed*, which binds it. An answer is wrong if it was wrong both when the call was made and when it returned.

## What it found in the code that was not yet fixed

An early version of the explorer ran on `4108a70`, with only the two changes that the rig needs, so all 31 defects were there to find.
**It found 18, which misses the aim of two thirds.** That was in the first 830 seeds or so, of which 826 failed. The model was written after
the review, by someone who had read it, so this was no blind test. Each kind of failure was matched to a defect by reading a few of its stories.
Two failures that drowned others were silenced: the replay of slots that were never opened where slots are dense, and the subscriber's final check
where they are sparse.

| defect | how it showed | seeds |
| --- | --- | --- |
| An empty or wrong folder is taken for the archive. | deletes a block that its archive lacks | 23 |
| An object with a wrong signature counts as verified. | deletes a block whose archived copy differs | 50 |
| A node that is further behind than its disk holds fills it. | goes over its disk limit; also, never catches up | 19 |
| A signing floor on the clock does nothing. | signs below its floor | 59 |
| A block that its leader did not sign stays after the opening. | keeps a block that its leader did not sign | 1 |
| A liar's signature is stored and served. | stores or sends a forged signature | 142 |
| A restart walks every slot of a gap. | hangs, in a separate run from height 2⁴⁰ without subscribers | 2 |
| A replay reports every slot of a gap, and opened slots get no verdict. | calls a slot missing that never began; one run took 92 GB | 540 |
| A root in the unknown slot makes the node spin. | spins | 60 |
| A late start prunes its ancestors. | prunes a finalized block | 47 |
| A joiner calls earlier slots missing. | calls a slot before its start missing | 171 |
| After a wrong start, the right one hangs. | never catches up | at least 4 |
| Filling in refuses the right earlier epoch. | refuses a right epoch | up to 23 |
| A slot cannot be opened again after an epoch has removed its leader. | refuses a right opening | 12 |
| A restarted node never becomes ready during a halt. | never becomes ready | up to 25 |
| A node says ready while it is behind. | says ready while it is behind | 504 |
| Awaiting a pruned block hangs. | a call never returns | up to 358 |
| A subscriber that resumes is not told of pruned forks. | a subscriber misses a dropped block | 71 |

| defect that it did not find | why |
| --- | --- |
| An unmount in the middle of a write; memory with 8 MB blocks; the simplex validator's start | It has no real file system, no large blocks, and its own engine. |
| Blocks that every node has lost hold up repair. | The keeper loses nothing. |
| A relay does not forward shreds that it took by id. | It judges no deadline under a second. |
| Past epochs void finalized blocks for a while. | The model lets a node void what it has been misinformed about. |
| A false disk fault while mending; signing twice after a restored backup, and after a lost state file; a root frozen by a made-up block; a block that comes during an epoch's write; a proof hidden by four others; rooting by id after the peers restart | No story that was read showed them. They need rarer sequences, and the commoner failures may have hidden them. |

## What it found in the fixed code

With all 31 mended, 28 of the next 2,000 seeds still failed.

| what was wrong | test |
| --- | --- |
| An unfinished version in a rooted slot stopped the archiver for 10 s, and on a full disk for ever. | `a_slot_that_holds_an_unfinished_version` |
| So did a damaged block, which a full disk had no room to mend. | `a_block_that_is_lost_locally` |
| Blocks before a late start were not counted against the limit. | `the_measured_size_is_that_of_all_files` |
| Fetched and awaited blocks could fill the disk, and leave no room to connect them. | `fetching_a_long_chain` |
| So could named roots, and a burst of blocks that were still being written. | `loose_blocks_count_against_the_limit` |
| A node with a full disk did not trace its root, and so never rooted the ancestors that it held. | `a_node_that_can_store_no_more` |
| A disk fault never ended during a halt, since nothing was written. | `a_disk_fault_ends_with_its_cause` |
| After a kill, a start on a failing disk took unsynced blocks and roots for durable. | `a_store_whose_syncs_fail` |
| A prune that failed after it took effect was never told, if a crash followed. | `a_prune_that_failed_after_it_took_effect` |
| A replay that repeated a block, and was cut off before its prune, hid that prune after a restart. | `what_was_dropped_is_listed_until`, in the store's contract |
| So did a replay of a chain that had been filled in, for a block that was voided before the first root. | the same |
| A replay gave a missing slot only after a later root, so a subscriber that was cut off between them never heard of it. | none but seed 6016996 |
| A block that had just been filled in was called missing. | `a_recent_block_that_has_been_filled_in` |
| So were rooted blocks, after the loss of the chain's file. | `a_restart_that_could_read_only_the_end` |

While it was being written, it also showed that a replay could not be cut off at every point, and that the data folder's own name might never be synced.

The model was changed where it asked for more than the documents promise. A proof with both copies damaged is not served. A lost epoch file
stops a node from leading. A late epoch can take a slot away although the next gives it back. A slot that is opened for another leader gets a new deadline.
Losing the latest state brings back an earlier
start. Damage to an unfinished block is a disk fault. Blocks before a late start stay whatever the limit. And a disk that is full of proofs, or of
blocks above the root, needs an operator.

**No run of 20,000 fresh seeds has passed yet.** In one, from seed 6,000,000, four failed. Three showed the last two faults of the replay
above, and one was the model's. All four pass now, as do 3,000 fresh seeds from 7,000,000.
The long run finalized 948,404 blocks, archived 670,992
copies, started nodes 163,977 times, and judged 20.6 million answers, 6.5 million of them whole blocks, and 27.0 million events. One disk had to be grown.

A later run of 20,000, from seed 8,000,000, failed on two. Both were double damage, and the model was changed for both. In one, a power cut tore a
save to one state file and the other file was then cut short, so the node lost its root, as [the storage page](../docs/storage.md) says it
may. In the other, the chain's index was lost and a block from which it is rebuilt was damaged, so the node could not confirm that an old block was rooted.

## Long storms

The explorer does not draw storms of 100 to 400 s. Run by hand, they leave nodes hundreds of blocks behind, and they showed three things.

| what was wrong | what was done |
| --- | --- |
| A node that was far behind went on leading. Its own blocks are stored whatever the limit, and in one run were 39 of the 59 that filled its disk. | On a crowded disk it refuses a parent that is not connected. |
| A node caught up on small blocks at only 8 to 12 a second. The archiver was woken by the blocks' bytes alone, though their overhead on disk had used up the room. | The overhead counts. In a test, catching up on 500 blocks took 50 s, and now takes 2 s. |
| A slot that was never signed was refused as published already. The record of signed slots was full, and with the root far behind it had taken in a recent gap. | A later slot had been signed, so the refusal was right. Its words and the model were changed. |

Before these changes, 3 of 16 storms of 150 s failed, and after them none of the 16 did. Of 16 storms of 400 s, two still fail, because the calm
gives a node 40 s to catch up. Both nodes were over 1,000 blocks behind and gaining, at 20 to 30 blocks a second, and both runs pass when given 160 s.

A later run of 16 such storms had three failures, which were traced. No node was stuck, but all three were slow.

| the node | its rate | why |
| --- | --- | --- |
| fills in a chain of about 1,000 blocks | 17 a second | Filling in goes one block at a time, and each takes two round trips and two writes. |
| catches up from an empty disk, with a limit of 320 kB | 16 a second, while the chain grows by 4.5 | The limit leaves room for about six blocks at once. It stalled 82 times in 43 s, for 23 s in all, which fits the timeout of 290 ms for a validator that has never answered. |
| catches up with a limit of 380 kB | 21 a second, while the chain grows by 3.6 | The same: 81 stalls, for 22 s. |

The last two could be up to twice as fast. While repair knows fewer than 16 peers it draws most of them at random, so in a small cluster
it never stops asking a silent one. That has not been changed.

## Memory

A seed's chain cannot show growth, since the bounded tables fill only after 16,384 slots, and the model is too slow to go that far. So
`long_chain.rs` runs three nodes on the same rig with no model. It measures a node by the bytes that dropping it frees, which leaves out
its disk and archive, although those are in memory too. It would miss memory that a node leaks for good, or holds only under faults.

| schedule | slots | bytes | twice as far on |
| --- | --- | --- | --- |
| the clock | 9,600 | 6,111,684 | 6,119,814 |
| consensus | 16,800 | 8,344,347 | 8,352,690 |
| the clock, with the list of rooted blocks never trimmed | 9,600 | 6,111,684 | 7,168,390, which fails |

## Retries on a failing disk

Seed 308 took a node to 638,976 bytes on disk, against a limit of 240,000. When a write failed and could not be truncated either, the store
put the next write after it. The node's disk failed for 5 s, and 101 such writes moved the end of one slot's file on by 425,984 bytes.
The first guess, that retries stored their sets twice, was wrong: the store never writes a set again while it holds an intact copy.

The store now tries the truncation again before the next write, which goes in the same place. In
`a_slot_file_does_not_grow_with_each_retry_on_a_failing_disk`, 20 retries used to leave 5,640,192 bytes where 397,312 were needed, and now add nothing.
Seeds 0 to 999 pass. Before this change, 8,900 fresh seeds had passed without showing the fault.

Failing syncs could do the same in two ways, which were found by reading and by the test for that. A failed sync that could not be undone
left the next write after the bytes in doubt. And a set was forgotten, and so appended again, if only its file's name could not be synced.

## More seeds, and what the model excuses

| seed | what happened | what was wrong |
| --- | --- | --- |
| 9010874, at `9520e6a` | The only holder of a root was paused, and the client named the root before it again. So the node gave the later one up (T3), said so, and was ready. It then truly denied a fork. | The model, which held the root against a read that had begun 1 ms before. |
| 10005287, at `c5da5d3` | An old epoch could not be checked, since the chain's index and a block were both damaged. The call succeeded later. | The model and the storage page, which allowed that only for roots and reads. |
| 10011901, at `898379d` | A node was killed in the middle of a prune, and lost its latest state file. It came back with an earlier root, and finished the prune. | The model, which went by the earlier root. The block had lost to one that had been durable, as D2 asks. |
| 10027569, at `81da1f2` | Nothing was finalized for over 100 slots, and the root's children took a node to twice its limit. | The model. D8 says that the limit does not refuse blocks that connect. |
| 30005835, at `7f649e0` | An old epoch could not be checked, since the chain's index was lost while the archive was empty. The call succeeded once the archive was back. | The model, which allowed that only for reads and replays. |
| 30009193 and 30019983, at `7f649e0` | A leader was paused for over 5 s while its signer had a request. On waking it blamed the signer, which raises an alert until it next leads. | The node. It now says that the slot is over. It still blames the signer if it asked just before the deadline, or woke just before it. |

Any damage used to excuse every failed read, and the loss of the root or an epoch, for the rest of the run. Now a block may be called damaged only if its
slot was, and only until it has been read whole again. The root goes only with a damaged state, and an epoch only with a damaged epoch.

## What it assumes

One node never loses its data, and clients make only mistakes that a node can survive. Blocks are small, clocks are right, and each thread's step is atomic.
So the explorer finds no race within a step, and no fault of sockets, gRPC or a real file system.
