# Keys

## The problem

A node held one secret. It signed the sets and the relay maps, and agreed the pair keys. So the key that can equivocate lived in the
process that reads packets from anyone, and a ledger that keeps its keys in a hardware module or on another machine could not use the node.

## The design

**The signing key signs set headers, and nothing else.** A later wave is signed when it is already late, so relay maps must not wait for a
remote signer. They are signed by a *transport key*, which also agrees the pair keys. A stolen transport key can make the validator's blocks
late, but cannot make it equivocate, and an epoch replaces it.

**The protocol asks for a signature by an action,** as it asks for a write. A local key is a signer that answers in the same turn, so there is
one path. The answer has the type `VerifiedHeader`, which only signing with a secret or verifying can make. So a signature from outside
cannot be used unchecked, its check runs on the signer's thread, and a local key pays for no check.

**A request spends the slot.** A signer that seems to have failed may have signed, so L1 and S3 count requests, and a late answer is dropped. We do not
ask again after a failure. The same header could safely be signed twice, but a signer seldom comes back within one slot.

**When sets are coded** was the one real choice. Ids do not depend on signatures, so any number of requests can be open.

| sets are coded | with a local key | with a slow signer |
| --- | --- | --- |
| eight at a time, when the first wave has run out, as before | unchanged | each batch waits: 8 times the delay for a block of 8 MB |
| all at once, when their bytes come | the first shred waits until all are coded | one delay |
| as before until an answer is not there at once, and from then on as the bytes come (chosen) | unchanged | one delay |

The first two rows are reasoned, and were not built.

**The pair key is bound to both validators' keys,** and its secret comes from their transport keys. Validators write their own entries. If the pair key were bound
only to the transport keys, a validator that listed another's would share that one's pair keys, and the other's packets could be taken for its own. For a validator with
one key, no byte changes.

**Over gRPC the signer is the client.** The machine with the key then needs no open port, and the API's token and TLS guard it. The newest signer replaces
the one before, or a connection that had died unnoticed would lock out its successor.

## Measured

The time until a block of 4 MB is complete at a peer 20 ms away, in virtual time (`a_slow_signer_delays_a_block_once`):

| the block is handed over | local key | signer takes 5 ms | signer takes 50 ms |
| --- | --- | --- | --- |
| at once | 94.1 ms | 99.1 ms | 144.5 ms |
| 100 kB every 5 ms | 217.0 ms | 222.2 ms | 267.1 ms |

The simulator with local keys, before and after. Its runs are not identical, because a turn's other timers now run between the coding of a batch and its first shred.

| scenario | p50 and p99 wait, before | after |
| --- | --- | --- |
| `small-ledger` | 88, 205 ms | 88, 205 ms |
| `consensus-slots` | 48, 164 ms | 48, 164 ms |
| `gigabit`, with 100 validators | 105, 202 ms | 106, 197 ms |
| `demo`, the mean of 12 seeds | 58.2, 169.8 ms | 58.4, 169.7 ms |

At the edge of what the waves can do, with 60 validators, 56% loss and no repair, 339 of 600 blocks were late before and 394 after. On other seeds it was 635 and 656 of 1,000.
So a small loss there is possible. We did not find a cause, and the counters show no steady difference.

A scan of the writable memory of a running `kestrel node` with a remote signer found one copy of the transport key's seed, and none of its key file's text.

## What is not done

- A node holds one transport secret, so replacing the key takes a restart at about the epoch's start.
- Memory is not locked, and copies on a stack or inside the TLS library are not wiped.

## A record's stamp

A signer adds a stamp to the first line of each record, by which it tells the file from a copy. An operator writes the line without one.
So a backup that is made between an edit and the signer's next start cannot be told from the original, and can have a slot signed twice.
