# A block's write carries its last witness

## The problem

Seven open bugs (86, 709, 931, 1393, 1496, 1497 and 1498) said that some header can be forgotten. None can be fixed, since a key can sign without end, and a node that dies before a sync has the disk of one that was sent nothing.
They also hid a case that can be fixed, and is the one that matters: a version that the client was told is complete ([bug 2004](bugs/2004-a-confirmed-version-was-forgotten.md)).

Any two whole versions conflict in their last sets. So the rule is that **no block is confirmed before the witness of its last set is durable.** Every other witness stays bounded.

## Options

| option | verdict |
| --- | --- |
| The store remembers refused witnesses for their blocks. | Built first, in 36 lines. It forgot beyond 1,024, and never saw those that the ledger had dropped beyond 8,192. It also left out the next finalized block, whose root the client can take back. |
| The ledger's queues never drop a last set. | Not built. Memory would have no bound on a full disk. |
| A prune derives the witness from the block. | That was the design before [every header was logged](witnesses.md). A prune then needs a read and room, just when the disk has neither. |
| The claim derives it, by coding the last set again. | Not built. It costs 80 to 880 µs for each block without a witness, which is every block that is filled in, imported or migrated, although those are final. |
| The claim carries the shred. | Chosen. The broadcast has a shred of each set in memory until the block is stored, so there is no queue, no read and no coding. |

The store writes the shred only if the commit would lack it. So a healthy node writes the same bytes and makes the same syncs as before. The ledger leaves it out for a block that is held or final, or whose slot has a proof on disk.

A block that takes the reserve of a full disk does not take the waiting entries along. So its witness is a record of its own, of the block's rank.

## What that allowed

Putting a witness off used to weaken the promise. Now the witnesses of fetched sets can wait for room like their sets, which ended [bug 321](bugs/321-a-restored-node-went-over-its-limit.md).
Late and early sets that the node does not take are still written regardless of the limit, since nothing else would bring them back.

## A side effect

At first the store skipped every witness that it had already, and not only a retried one. That moved the segments' ends in the search of `backups.rs`, whose seed 137 then failed:
a recovery from the archive alone rooted block 0, and the one that also had the damaged folder did not. Skipping was not needed for other writes, and went. That difference between two recoveries was [the limit of bug 1564](bugs/2120-less-input-roots-an-earlier-block.md).

## Changed tests

Each marked test kept its faults, and now asserts the bound, on both sides where the bound is a count or a time. The bugs' pages name them. Two were the negations of tests that pass, and have gone.
