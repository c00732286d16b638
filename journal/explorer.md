# The explorer

## The problem

At `4108a70` a review listed 31 ways in which a node lost a rooted block, signed a slot twice, stored a forged signature, answered
falsely or hung. Ten thousand random scenarios had shown three of them. The simulator drives `Protocol` with a model store and a
well-behaved consensus, and these defects were in the store, the archiver, the client's calls and the seams between them.

## The options

| option | why it was or was not taken |
| --- | --- |
| More tests of real nodes on loopback | They take seconds each, cannot crash between two disk steps, and do not repeat. |
| The real store and calls inside the simulator | Its record, checker and threads are built for timing 2,000 nodes. Calls that wait and subscriptions that resume do not fit them. |
| A copy of the node's logic for a rig | It would test the copy. |
| **The node's own code, one step at a time** | Taken. The packet thread's logic became `Core`, and each disk thread's loop body a function. `kestrel_node::rig` calls those by hand. |

Three things in the store made runs differ: its random salt, the clock of its caches, and the archiver's threads. The first two now come
from the `Disk`, and the `Archive` says whether it wants the third.

The clients are async tasks on an executor of 100 lines. Tokio's paused clock was the alternative, but a node's queues have no wakers,
so the rig would have had to poll every node in every millisecond.

The model does not predict a node's answers, since most depend on timing. It keeps what a node was *asked*, which excuses it, and what it
*confirmed*, which binds it. An answer is wrong if it was wrong both when the call was made and when it returned.
