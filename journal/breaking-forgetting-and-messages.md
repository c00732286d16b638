# Breaking forgetting and messages

Do [forgetting](forgetting-history.md) and [messages](messages.md) keep their promises on real processes, for a user with bad luck? They were read and tried by someone who had not written them.

**No run lost a kept block, a root, a proof, an epoch or a signed slot, and none delivered a message wrongly or twice.** One false line in the status was found ([2220](bugs/2220-the-status-says-that-forgotten-blocks-are-kept.md)), and three quiet edges of subscriptions.

The runs were throwaway scripts on the rigs of `tests/bugs`, with up to four nodes on the loopback of a busy machine. Most ran once. A kill is `SIGKILL`, so none of this tests a power cut.

## Forgetting

| run | result |
| --- | --- |
| Two of three validators forget up to 50 times a second, and are killed at random. Each kill is followed by `inspect --verify`, and three in five by `recover`, with or without the checkpoint and the index. Readers ask near the boundary by id, by slot, by range and by subscription. One lane, and three. | 31 kills and 15,000 reads. Each was whole, `OUT_OF_RANGE` for a forgotten block, or met a dead node. |
| A late joiner fills in while it forgets, and is killed and recovered, also from the segments alone. | In 13 rounds of three kills, it ended with exactly the blocks from the boundary on. |
| A slot is signed, the segments before it go, and the folder is recovered from its segments alone. The floor is then set to 0. | It is not signed again. |
| The same with a proof, and with seven epochs. | They stay, and the proof stays confirmed. A peer that was down still gets the proof. |
| Full disks of 24 to 60 MB, filled to the last byte, with one lane and two, and with a restart. | The call succeeds, and the fault ends within 3 s. |
| A kept segment is removed, cut short or has 40 zeroed sectors, or an old checkpoint is put back. | The node or `recover` notices, the kept blocks come back from a peer, and the forgotten ones do not. |
| A validator and a follower are 80 blocks behind a peer that has forgotten. | Both say so, and neither answers `NOT_FOUND`. They catch up within 2 s once a peer with the blocks returns. |
| Slow readers of 8 MB blocks that are forgotten meanwhile. | The whole block or `OUT_OF_RANGE`, and no report of damage. |
| `inspect`, with and without `--verify`, 143 times each on a running node that forgets. | No false flaw. |
| No permission, the permission taken away again, an archive added, a slot that is not final. | Refused. |
| Release 0.2.0's `node` and `recover` on a folder that has forgotten. | Both refuse. If no checkpoint has the record yet, its `recover` has changed `head` by then, and today's `recover` mends that. |

### The quiet edges

All three follow the rules for a late joiner. But forgetting brings them to a node that once had the blocks.

- A subscription from slot 0 begins at the start without an error, and by its code so does `rooted_chain`. An engine that has lost its state would execute from the middle of the chain.
- `Subscribe` takes `from_slot` for a root that the client has seen. If that is the last forgotten block, it is left out without an error. So a client that gives the next slot that it needs loses that block.
  An error there would also refuse every client that resumes rightly from the block before the boundary.
- An empty slot between the boundary and the first kept block is no longer replayed as `missing`. With roots in 38 and 40, and the slots before 39 forgotten, a subscriber from 38 never hears of 39. The parent of 40 shows it.

The guide now names the first two.

### What the explorer's model excuses

| allowance | judgement |
| --- | --- |
| No verdict is owed before the moved start. | It is D7, but it does hide the third edge, which is at the boundary and not before it. |
| A forgotten root may be refused. | Fair, since the node cannot check it. It is too wide in taking any error, and in covering the start's parent, which D1 says is accepted. A real node accepts that. |
| A recovery may call a removed segment lost, if a later one was harmed. | It excuses only a needless warning. It is too wide in taking harm to any later segment, even if the record survives. No real recovery gave that warning. |
| Nothing is owed about the leader of a forgotten slot (`knows_leader`). | Right for witnesses. But it also takes proofs that already exist out of those that must spread, although E3 still holds for them. A real node passed one on. |

## Messages

| run | result |
| --- | --- |
| Questions of 0, 1, 65,535 to 65,537 bytes, 4 MiB and 16 MiB, between validators, to and from a follower, and to oneself. | Right bytes and senders. Short ones were also right with remote signers. |
| Longer ones. | `INVALID_ARGUMENT`. Above 33 MiB gRPC itself answers `OUT_OF_RANGE`, without the mark that nothing was delivered. The guide now says so. |
| Six senders, while the receiver is killed, stopped, and paused for 3 s and 12 s, and senders are killed. | Of 1,754 calls, all 1,710 successes came once and in order. No call that was marked as not delivered came. |
| 2,500 calls, two thirds of which time out, while the listener is replaced every second. | Nothing came twice, and no room was lost. |
| A listener does not read for 68 s, an answer takes as long, and a connection is idle as long. | All 224 waiting messages and the answer arrive. The next call on the idle connection works. |
| A listener never reads messages of 16 MiB. | The node takes four from one validator, and grows by 64 to 85 MB. The stated 32 MiB left out what the gRPC stream holds, and the threat model now names that. Other topics go on. |
| An epoch removes a validator. | Calls work for its minute of grace, and are then refused both ways. |
| 60,000 junk datagrams at a node's port, most of them shaped like QUIC. | No effect. |

Not tried: loss, NAT, spares, nodes without a ledger, votes at followers, and a peer that has a valid key and breaks the rules of a stream.
