# Do the explorer's new rules excuse a real failure?

Seven changes to the explorer came with [bug 1880](bugs/1880-fresh-seeds-with-lanes-fail.md). A model that wrote none of them read each against the guides, the node's rules and the .proto.

| change | what the documents say | verdict |
| --- | --- | --- |
| `0100bab2` accepts a lane's start after `BeforeStart`. | Only a cut without any tip accepts any start. | Right, but loose. It took any final block up to any start that had ever been asked for, even at a node that had the chain from genesis. **Tightened:** the start may not be after the chain's first block at the time of subscribing. |
| `86d2ffbf` counts a mistaken root that is named again. | T3 | Right, and stricter: such a root must now be given up a second time. |
| `9c4502ce` lets a later root replace a false start. | D7 says so, but not which of several. Earlier ones are then passed, and refused (T3). | Right, but loose. Every final root that had been offered became a possible start, in the order of the calls. A refused call counted, and a replayed older root excused giving up the latest one. **Tightened:** refused calls do not count, and a root may be given up only for a later one. Slots before the latest of them are still owed no verdict, since the model cannot know which the node took. |
| `1b5a85de` excuses a disk fault when the disk has refused the writer. | A fault follows a failed write. | Right, and stricter than the margin of 80 kB. A refusal that the store absorbs also opens the excuse, but only on a disk that truly is full. |
| `858b602a` lets a wait go on if every lane has stopped. | `AwaitBlock` ends with `NOT_FOUND` once the root has reached the slot, and with `UNAVAILABLE` once another lane's has. Otherwise it asks for a deadline. | A new excuse, and sound. It needs lanes, all of them stalled, no root at the slot, and no node with the block. Any answer would then be a guess, so the old demand was wrong. A block that any node has completed must still arrive. |
| `0fb0349b` checks that completed versions are kept and proved. | E1 | It only adds checks, but looked for the witness only after a prune, which seldom follows a refusal. **Tightened:** each completed fork must have its witness after every restart. |
| `1c89ba60` keeps the objects that a recovery writes. | A recovery that imports blocks moves segments. | A fault of the rig. No check changes, and whatever a recovery does wrong to the archive now reaches the node. |

Of 2,700 fresh seeds with those rules, one failed, 8652035185. The first change had missed a second place where the model wiped its subscriber on `BeforeStart`, and then read on in the same stream.
`Subscription::next` says that the stream goes on without the lacking roots, so the model now forgets only its root. It keeps more, and so demands no less.

Seed 8652134767 failed next. A folder had lost the segments with the record of its only move, and was recovered while a fault had taken every object out of its archive. The recovery reported the moved segments as incomplete,
which was true, and nothing could have told it that they would come back. That is **a new excuse:** a reported segment that is not in the folder is explained if the archive has no object at all during a fault of it.
A second reader kept it: it applies only while the archive has no object at all, when the report is true, and never to a segment that is still in the folder.

Of 4,002 fresh seeds on `72adb8e6`, half of them with lanes, one failed: 1099554627849. A node completed a fork, joined late after it, and was told to forget its slot. The model wanted `pruned` for that fork.
But the node cannot know whether a block before its start has lost (D7), and forgetting causes no event for an ancestor either. So the model was wrong. That is **a new excuse,** for a block that is no later than the parent of the subscriber's
first root, that a call has let the node forget, and that the node has never pruned. A test of the model has each of those three edges.
That excuse has since gone, with the fix of [bug 3017](bugs/3017-a-forgotten-fork-before-a-late-start.md).
