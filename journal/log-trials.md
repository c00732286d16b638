# The fault trials on the log

The log replaced every file that the audit's trials damaged, copied or measured. They were carried over, and the store was then attacked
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
| churn: the fault `backup` | The node starts on any copy that was made while it ran. | **Changed promise:** `kestrel recover` is run first if the copy is refused, and only then. |
| epochs: `whose_epochs_are_older…`, now `whose_checkpoint_is_older…` | The epochs are copied early, and the blocks late. | Both are in the log, so that copy cannot be made. All but the segments is copied early. |
| epochs: `at_every_height`, and the rule `old_epochs_are_forgotten` | They count the epochs' files, and add up lengths. | They count the epochs that the log has not forgotten, and add up allocated space. |
| hostile: `flooding_leader` | It adds up lengths. | It adds up allocated space. |
| outnumbered: `twenty_versions` | It adds up the blocks' files. | It counts every written page of the log, with records, witnesses and the proof. |

`test_mounts.py` and `test_equivocation.py` pass as they were. No trial was removed.

The breakages `archive-unchecked`, `block-not-synced`, `damage-returned`, `names-not-synced`, `prunes-ancestor` and `proofs-unchecked` make the same mistakes in the new code.
