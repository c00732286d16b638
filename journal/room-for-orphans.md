# Room for blocks that do not connect

## The problem

While the archive is down, a node must go over its limit to follow the chain. It need not do so for *orphans*, which are blocks that do not connect
([bug 734](bugs/734-unconnected-blocks-during-an-outage.md)). But to a node that has missed one block, the true chain looks just the same.

## Options

| option | result |
| --- | --- |
| Drop the oldest orphans. | Not built. They have been reported complete, and promise 5 lets only a root drop them. |
| Refuse a chain whose missing ancestor no peer has. | Not built. Its leader can answer with one more ancestor each time. |
| A share of the limit at all times, as [before](the-store-sets-the-pace.md). | Not built again. It caused many bugs, and a working archive takes orphans too. |
| **A share during an outage only, after which gaps are fetched forwards.** | Chosen. |

Once the share is used up, a block is stored if its parent is connected, if a named root will connect or prune it, if the client asks for it, or if the node leads it.
Relaying and evidence do not change. Nothing changes at all before then.

## What failed

| first version | what showed | now |
| --- | --- | --- |
| The share was half of the limit. | With a limit of twenty blocks, a returning node held 11 orphans, and refused a new block. | It is at least twenty of the largest blocks. |
| A declined block was left to ordinary repair. | That waits for the trees, so the next block was declined too. The node stayed four slots behind for good. | It is fetched as soon as its parent connects. |

One walk through headers visits about 512 sets, so a longer gap would never have been found to connect. One *descent* therefore goes on from where a walk was cut short.
It starts from the top again for each stretch, so its headers grow with the square of the gap. A named root avoids that.

## What is not bounded

Blocks that connect, blocks that the client awaits, and one witness for each declined set still pass the limit during an outage. So do the children of blocks that a named root has yet to settle.
Only a block's first set names its parent's id, so the other sets of a block with a made-up parent were once written too ([bug 1563](bugs/1563-orphans-of-a-connected-slot-pass-the-limit.md)).
