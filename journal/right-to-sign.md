# The right to sign

The records of terms and the fences that this page describes have since been [replaced by bookings](failover.md).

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

## A right that nobody can vouch for

Four double signatures outlasted that design. In each, the host holds exactly what it holds in a harmless case, and it went ahead for the sake of that case.

| bug | the harmful case | the harmless one that looks the same | the way on |
| --- | --- | --- | --- |
| 893 | A handover is repeated after a third host was forced. | Nobody was forced. | A shared signer, or `--force` |
| 894 | A signer starts on the copy from which the key has moved. | The signers' machine restarts while the validator is dead. | The validator's next connection, `--from` or `--force` |
| 895 | A backup from before stamps is restored. | The upgrade | `migrate --signer` |
| 949 | The only validator's clock is slow. | It is right. | Giving the slot |

No rule can allow the second column and refuse the first. So both are refused: **what held before a gap that nobody watched is no evidence, and only the operator's word replaces it.**
An honest validator then loses slots, which pass, where it would have left a proof, which stays.

Two other ways were reasoned through for 893, and not built. Peers could witness each term, but then a forced host must wait for most of them, and a lone validator has none.
The repeat could lapse after a time for which every force waits, but that delays each failover from a dead host, and rests on clocks.

The search covers 893, and found it within its first six seeds. The other three lie in `kestrel sign` and `allow-signing`, which it does not run, and have tests on real processes.

## What is left

| bug | case | why it is open |
| --- | --- | --- |
| 735 | A thief of the transport key answers as a twin or a later term. | That key is all that a true twin shows before it signs. Ignoring it would let true twins sign a slot twice. A proof by the signing key would need signers to sign more than headers, and was not tried. |

A snapshot of a whole file system keeps the stamps, and a first host's backup from before any takeover has no trace of one. Neither can be caught while the host is cut off.
Nor can a signer that is left running while its key moves, until its spare has seen a later block of the validator.
