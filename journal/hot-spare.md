# A hot spare

The records of terms and the fences that this page describes have since been [replaced by bookings](failover.md).

## The problem

Operators keep a second host for a validator. The guides forbade that, and a trial showed why: when the address floated to a copy of the
node and back, the key signed three or four slots twice, and no node warned (bug 335).

## The design

**One rule: a node is the validator only if the latest term that it knows names it.** Before any term, that is the host without a spare key.
A term is begun by whoever can stop the old host, and is on that party's disk before the new host hears of it.

| who begins it | what stops the old host | what it survives |
| --- | --- | --- |
| the signer | Every request is compared with the term's file. | anything that happens to either host, and the signers' restarts |
| the old host, by a handover | the term in its own log | restarts, but not a wiped or restored folder |

| choice | taken | the other way, which was reasoned and not built |
| --- | --- | --- |
| how the node changes keys | In place. It keeps its readiness, opened slots, feed and clients, and agrees the pair keys anew, at 40 µs for each validator. | Reopening the folder is a restart to the engine, which would have to name the root and open the slots again within the two slots. |
| how two hosts share a signer | One `kestrel sign` for each host, on one key file. They shared a locked record already. | One process with several connections needs a second set of address, token and certificate flags, and gains nothing. |
| how a late command is refused | A bid names the number of its term, and only a higher number wins. | If the latest call won, one that had waited at a paused host would depose that host's successor. |
| whether a handover gives a floor | Only to the process that made the bid. For any other it only raises the floor. | A ticket that always gave one would be a false floor when it was used again on a restored disk. |
| how the spare is named | By a bid that it signs with the transport key. | A typed key that is wrong would hand the validator to nobody, for good. |

**A key in use twice** has two signs, and both take a key to make. One is a process that answers the node's own fresh challenge. The other is a signature that the
node did not make, in a slot from its floor on that began after it started. Earlier processes and hosts signed below that floor, so replaying them shows nothing.
The stop lasts until a restart or a new term. A new floor does not end it, since engines give floors by themselves.

## Measured

Five validators and a spare ran as processes in network namespaces, with blocks of 1 MB in every slot of 400 ms. The old host was cut off from its peers
and its signer. It got its peers back after 5 s, and its signer after 9 s. Both hosts' clients tried to publish throughout. Each row is one run.

| the spare | `take-over` took | its first block | its blocks on time at the peers | slots signed twice |
| --- | --- | --- | --- | --- |
| announces its address | 16 ms | the validator's next slot | 76 of 76 | 0 |
| the same, with two lanes | 12 ms | the next slot | 144 of 144 | 0 |
| gets the floating address | 18 ms | the validator's next slot | 72 of 72 | 0 |
| is a plain copy, with no spare key or signer | – | the validator's next slot | 24 of 24 | 7 |

In the last row both hosts stopped and said why, but each only once it heard of the other. A host that is cut off and holds its key signs blindly.

The guide's steps also ran as written, while clients published blocks of 8 MB at all three nodes. The peer and the spare had all 19 blocks, and the peer had no proof.

## Wrong guesses

- We first let any second process stop a node. A fenced host that restarted would then have stopped its successor. So the challenge's answer carries the term.
- We then had the earlier term's host only stop signing. While it had its peers but no signer, it went on using the transport key, and each of the spare's five blocks in that time needed a
  later wave. It now stands by when the spare answers it, and none did. That trial also had a mistake, which kept the spare from reaching the old host, so the
  two changes were not measured apart. With the mistake left in, the five later waves stayed.
- A new test hung in 14 runs of 48, before its takeover. It published before the spare's feed had begun, and repair waits for the slot's end, which was 120 s away.
  The test now waits for the feed, and its slots take 20 s.

## What is not done

- A node cannot tell whether its signer really shares a key file with the old host's. Signers on two copies of a key fence nothing.
- The signer takes a node's word for its spare key. A host that has been broken into can take the validator back, but cannot make it sign a slot twice.
- Whoever steals the transport key can answer as a second process, and so stop the node until an epoch replaces that key.
- A transport without a ledger cannot follow, and so is neither a spare nor able to hand over. A signer fences it all the same.
- An old host that reaches its peers, but neither its signer nor the new host, goes on sending under the transport key. It signs no block.
