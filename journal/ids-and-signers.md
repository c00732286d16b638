# Ids and signers

Wire version 3 changed what a header holds and what an id is. Both changes remove a class of bugs, and not a single bug.

## The signer is in the header

In version 2 a header did not say who had signed it. A node looked up the slot's leader and checked the signature against
that key. When slots follow consensus, a node that is catching up does not know who led the slots that it missed, so it took
a set whose id consensus had named, and did not look at the signature. The id does not cover the signature. Any peer could
therefore answer a request with true data under 64 random bytes, and the node would store them, serve them to peers that did know
the leader, and be charged with forgery. The archive had the same gap: only a checksum protected an object's signatures.

Now the header holds the signer's key, so the id covers it. Whether a signature is good depends on the set alone, and is always
checked: on receipt, in the archive, and by `kestrel inspect --verify`. Whether the signer may lead the slot is a separate
question, which a node can ask again when it learns more, because each block's record keeps its signer.

| option | cost in each whole shred | why not |
| --- | --- | --- |
| the signer's rank in its epoch | 2 bytes | Reading it needs the epoch, which a node that joins late or catches up may lack, and which a late epoch may replace. |
| the full key | 32 bytes | chosen |

## The slot is in the id

Consensus votes on a 32-byte id, but requests and the store go by slot. In version 2 a client could name a block by its id
alone, and the node then had to search for its slot, locally and among its peers. A client could also name a true id under a wrong slot,
as a root that could never be reached. And a wait for an id could never be answered with "no", since nothing said whether the root
had passed its slot.

Now an id is 24 bytes of the header's hash, and then the slot. There is nothing to search for, a slot that is not the id's is
refused at once, and the root decides every wait in the end. A header whose `previous` is of the wrong slot is malformed. A bare shred
no longer sends its slot apart from its set's id, which saves 8 of its 1,067 bytes.

## Why the shorter hashes are enough

- **A second preimage of an id** costs 2^192 hashes. That is the attack on a block which somebody else made.
- **A collision of ids**, which would give a leader two blocks with one id, costs about 2^96. Each header chains to its parent's id,
  which is known only moments before the slot, so the work cannot be done in advance. The exception is a leader that builds on an
  old block or on genesis. It has as long as it likes, and still needs 2^96 hashes for one slot, and a block that consensus accepts.
- **A Merkle node** depends on payloads alone, so a collision can be sought offline and used in any slot. Nodes therefore keep
  28 bytes, for 2^112 work. Agave keeps 20 bytes, for 2^80.

## Making room

A whole shred of a full set has a path of 8 nodes, and was 1,402 bytes long. The signer adds 32.

| nodes of a path | whole shred | datagram | with IPv4 and UDP |
| --- | --- | --- | --- |
| 32 bytes | 1,434 | 1,452 | 1,480 |
| 28 bytes, chosen | 1,402 | 1,420 | 1,448 |

Whole nodes would have made the commonest large packet too long for an MTU of 1,460, which some clouds and tunnels have. With 28 bytes
a shred is as long as before. The limit on all datagrams fell from 1,452 to 1,432 bytes, so that the messages fit that MTU too.
A message now holds 11 headers where it held 16, and an answer is up to 24 messages, so it still covers the largest block.
