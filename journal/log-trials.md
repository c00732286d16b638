# The fault trials on the log

The log replaced every file that the audit's trials damaged, copied or measured. They were carried over, and the store was then put through faults
on real processes, by a model that wrote none of the store.

## The audit

`tests/audit/harness/layout.py` reads frames and records as `docs/storage.md` specifies them, so a trial can still aim at one block.
No limit, seed or workload changed.

| trial | before | now |
| --- | --- | --- |
| storage: `damage_to_the_chain_and_one_copy…`, now `damage_to_the_index_and_one_copy…` | One bit of the first copy of five files. Then `chain` is removed, and the node starts unattended. | The first copy of every record page, and the first page of every file. Then `checkpoint`, the index and `head` are removed in turn. **Changed promise:** each is refused with the folder unchanged, and after `kestrel recover` nothing is lost. |
| storage: `has_lost_a_segment` | | New. A segment is removed or cut short. It takes over the lost and shortened files of `every_fault`. |
| storage: `running_node` | It waits until the third block's file changes. | It waits until that block's latest record leads to its true bytes. |
| faults: `every_fault` | Half of the blocks' files get a flipped bit, are cut short, or are removed. | Half of the blocks get a flipped bit, zeros from some byte on, or zeros throughout. |
| faults: `twenty_forks` | The losers' files are gone when `pruned` is told. | Each whole page of the losers becomes zeros, and the winner stays. It waits for that, since holes are made after the commit. |
| churn: the fault `backup` | The node starts on any copy that was made while it ran. | **Changed promise:** `kestrel recover` is run first if the copy is refused, and only then. It is repeated while the archive is unmounted. |
| epochs: `whose_epochs_are_older…`, now `whose_checkpoint_is_older…` | The epochs are copied early, and the blocks late. | Both are in the log, so that copy cannot be made. All but the segments is copied early. |
| epochs: `at_every_height`, and the rule `old_epochs_are_forgotten` | They count the epochs' files, and add up lengths. | They count the epochs that the log has not forgotten, and add up allocated space. The folder's limit is missed, so that half is a case of its own, marked as bug 370. |
| hostile: `flooding_leader` | It adds up lengths. | It adds up allocated space. |
| outnumbered: `twenty_versions` | It adds up the blocks' files. | It counts every written page of the log, with records, witnesses and the proof. |

`test_mounts.py` and `test_equivocation.py` pass as they were. No trial was removed.

The breakages `archive-unchecked`, `block-not-synced`, `damage-returned`, `names-not-synced` and `prunes-ancestor` make the same mistakes in the new code.
Their parts in the store, and `no-fsync`, were each seen to fail a test of the store. `tests/breakages/run` was not run as a whole.

## Trying to lose confirmed data

Three to seven plain nodes ran under load, with forks, on both schedules. A client recorded every call and event, and checked the record: no wrong
byte, and no block, root, proof or epoch lost once it was confirmed. After about two restarts in five the node was questioned with no peer in reach.
The scripts are not in the repository.

| | first round | repeat, on builds from `2e0e969b` to `0e42c971` |
| --- | --- | --- |
| runs | 50 | 19 |
| nodes killed or stopped, with or without a power cut | 3,953 | 1,697 |
| power cuts on ext4, by shutting it down unflushed; some during the two commands below | 1,712 | 634 |
| power cuts that undo random unsynced sectors, and how many hit a segment | 974, 240 | 452, 130 |
| spells of failing syncs and writes | 381 | 316 |
| single bad sectors (zeros, junk or unreadable) in every kind of file, and how many in the log's last 16 kB | 410, 117 | 237, 54 |
| `kestrel recover` after lost files or a live copy, and how often it was interrupted | 81, 1,515 | 27, 554 |
| `kestrel migrate` on folders that `cfd07c8`, `d1fd3b9` and `8f3efd57` wrote, and the same | 20, 505 | 4, 105 |
| blocks read and compared | 422,308 | 121,257 |

**No confirmed data was lost, no wrong byte was returned, and no single fault needed a recovery.** A disk full of forks took a final block that it lacked within a second.
One that filled while its archive was away caught up within five seconds of the archive's return. Both held on ext4 too, and after ten power cuts while full.

| bug | what happened | state |
| --- | --- | --- |
| | Signed slots and notes took the next final block's room on a full disk. This was found by reading. | fixed |
| 343 | A start failed on a full disk if a power cut had torn a block. | fixed |
| 348 | That fix let a checkpoint make the torn block complete. | fixed |
| 345 | `inspect --verify --archive` did not read the archive, and passed although objects were lost. | fixed |
| 346 | `inspect` on a running node failed in 2 of 1,206 runs. | fixed; 0 of 513 since |
| 347 | A migration without room left the disk full, and named no remedy. | fixed |
| 350, at first 344 | 300 forgotten epochs grew the folder by 40 MB, where 1 MB is allowed. | fixed, but for 2.5 MB: bug 370 |

Three findings remain.

- **On a starved machine a node with an archive can pass 160 MB** (bug 349). In the audit's `disk_smaller_than_the_chain[clock]`, with a load of 95 to 150 on 32 cores, the leaders
  peaked at 156 to 168 MB, against 123 in a run that passed. That needed no peer to catch up. The segments of a lagging archiver are suspected, but it was not traced. In one of those runs
  38 blocks were also refused as over capacity, so the chain grew too slowly for the trial.
- **Small blocks take more space than before at ordinary rates,** since each commit leaves 8 kB (bug 370). A rooted block of 100 bytes took 22.6 kB on the clock
  and 29.9 kB under consensus, against 12.1 kB at `8f3efd57`. A view without a block took 7.7 kB, against nothing.
- **`--verify --archive` reads only the objects that hold a block.** It noticed 20 of 21 lost objects. The other probably had only pruned forks, but a recovery would miss its records. No test shows this.

Six runs raised alarms that the record explains, and the first runs of a disk full of forks were stuck, on a build whose protocol did not yet claim the reserve.

| alarm | cause |
| --- | --- |
| a pruned fork stays on the disk, twice | The script had zeroed a sector, and put its bytes back into the hole that the prune had made meanwhile. |
| a proof is not reported | The client ignored `unconfirmed_proof`, by which a proof of a forgotten epoch is told. |
| a refusal names no remedy; a node does not start | The script judged a damaged folder by a plain `inspect`. In the second run an index file was cut short, and the node rightly named `kestrel recover`. |
| the chain stalls for 4 s | The client lagged by 7 s on a busy machine, and built on old parents. The nodes' tips moved. |

The old trial of a disk without inodes waits for a disk fault, which no longer comes: the last segment grows on.
Not tried: S3, XFS, signers' records and epochs in a migration, and a real drive's cache.

## The Rust tests that the switch changed

The store's old tests were compared by name and fault, and the changed tests of the node and the explorer line by line, up to `2e0e969b`. Most of the store's went with
the files that they damaged. Its kills, power cuts, failed steps and bad sectors now run over random scripts against the model. The failing disk is stricter, since a failed sync of a directory loses its names.

| too weak | outcome |
| --- | --- |
| The script excused the loss of any witness but that of a last set. | It checks every confirmed witness. |
| No test had a start whose own writes fail, a full disk after a power cut, no inodes, endless retries, or a real sync. | `stubborn.rs` has them. They found bugs 343 and 348. |
| `a_node_that_is_further_behind_than_its_disk_holds…` trusted the node's own count of its bytes. | It measures the files again. |
| `a_joiner_frees_such_a_disk_unasked…` no longer checked that the chain is filled in. | That is a changed promise: a joiner no longer fills in unasked. |

These promise less than they did:

- A store opened on a disk that takes no writes at all, after any power cut. It now does so only if there is no tail to write again.
- Retries did not grow a block's file. If only some of their steps fail, the log may now grow by less than the block.
- Blocks that never connect took at most half of a disk. Now they move to the archive, and nothing bounds them while it is down.
- Nodes that shared an archive uploaded each block once. Each folder now has objects of its own.

## What the whole suite and the explorer found afterwards

| what showed | the cause | the change |
| --- | --- | --- |
| 12 of 300 seeds reported a fault of a small disk that had room | A seal needed the reserve twice. | The next segment may start with a small part, and takes the rest once the seal has freed it. By itself that left 1 such seed of 200. |
| A stream of bytes left out a complete block | A segment can move before its blocks are streamed. | The stream reads the archive. |
| A stop hung with its disk | Only the closing was bounded, and not the write or upkeep thread. | The stop waits a second for all of them. |
| The heap grew by 83.6 kB over 16,800 slots, where 33.6 are allowed | The index's cache counted every page alike. | It counts real sizes, and the heap grew by 15.2 kB. |
| Seed 35 could not be recovered | The explorer's operator ran the recovery while the archive was emptied, and it rightly refused. | The operator tries again. Nobody else has checked this change to the explorer. |

At `9c7383c6`, 2 of 1,000 fresh seeds failed, from 950,000,000 on. Both follow a recovery of a folder that had lost parts of its log, and neither is traced.

- **Bug 381,** seed 950000912. A folder was twice restored from a torn backup and recovered, and then lost its checkpoint. The third recovery named no loss, and lost the root.
  Such copies leave several objects with one segment's number. Where no later segment names the right one, `rediscovery.rs` takes the first, which is a guess. Look there first.
- **Bug 382,** seed 950000382. A joiner lost the end of its only segment, which brought back a mistaken start that it had replaced. It then began its chain at the next root.
  That may be what the documents allow, and the model's mistake.

Of 3,000 more, from 951,000,000 on, 7 failed. They are untraced, and stand together as **bug 383**. The first two may lose data.

| seed | failure |
| --- | --- |
| 951001468 | loses its earliest blocks in a restart |
| 951002685 | moves a block to an archive that has lost the chain |
| 951000834, 951000844 | goes over its disk limit; the second also fills its disk, and never reaches the root |
| 951000872, 951002920 | never catches up, or never reaches the finalized root |
| 951001770 | asks its archive for a local block |

None of 1,000 random scenarios failed in the simulator, from 960,000,000 on.
