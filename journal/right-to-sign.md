# The right to sign

## The problem

An honest validator could be made to sign a slot twice, on real processes: by a wipe (700), a slow clock (701), a copied or restored signer
(702, 703), or a repeated handover (766). The term and the highest slot lived in a log, three files and a process, and each took an absent or old record for the truth.

## The design

**A host or a signer that cannot show that its record is the latest does not sign, and says what ends that.**

| choice | taken | the other way |
| --- | --- | --- |
| where a host keeps its term | In a file beside its key, and in its log. Each shows when the other is lost or old. | Peers could keep it, but a cut-off host cannot ask them. Not built. |
| how a copy is told | A record names its own inode and birth, and each version is a new file. That costs a signer a third sync for each slot. | A random id is copied with the file. |
| when a signer fences | Only if its record has served the validator since it was last copied or edited. | Comparing ids with the old host's signer needs that host, which may be dead. |
| the time for `--now` | The later of the node's and that of most of the stake that answers. | Exactly half let one fast peer of three decide (942). |
| the way out | `take-over --force --floor`, on the operator's word. | |

## What went wrong on the way

The first version doubted every term without a record, and so stopped validators at a plain upgrade (940). It wrote the record only at a takeover (941),
brought back floors that a wipe should remove (890), and needed free space and a writable key directory (948, 891).

`crates/node/tests/node/failovers.rs` now searches over late and repeated tickets, wipes, restores and forced takeovers, among hosts that never hear each other.
Its signer is a model, so the files of `kestrel sign` are tested only by their own tests.

## What is left

| bug | case | why it is open |
| --- | --- | --- |
| 893 | A handover is interrupted, a third host is forced without asking the old one, and the first command is then run again. | Both hosts hold exactly what they would hold without the force, and there the repeat must succeed. |
| 894 | A key has moved, and a spare's signer is started on the copy that was left behind. | A bid names the validator's latest slot that the spare has seen, and a record that lacks it refuses. Until the spare's process has seen such a block, the copy looks like a signer's machine that has restarted while the validator is dead. There the fence must work. |
| 895 | A signer's backup from `f09f8360` is restored without its files' times. | It has no stamp, and looks like the upgrade itself. Refusing it would stop every signer at the upgrade. |
| 945 | Signers of two releases share a record. | The older cannot read a stamp. Nothing is signed twice, and the changelog says to upgrade them together. Keeping the stamp in a second file was not tried. |
| 949 | `--now` under a slow clock, on a wiped validator that has all the stake. | It has no peer to ask. Refusing would end `--now` for every ledger of one validator. Asking followers was not tried. |
| 735 | A thief of the transport key answers as a twin or a later term. | That key is all that a true twin shows before it signs. Ignoring it would let true twins sign a slot twice. A proof by the signing key would need signers to sign more than headers, and was not tried. |

A snapshot of a whole file system keeps the stamps, and a first host's backup from before any takeover has no trace of one. Neither can be caught while the host is cut off.
