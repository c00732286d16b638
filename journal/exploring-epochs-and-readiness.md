# Exploring epochs, clocks and readiness

**The problem.** Ten thousand random scenarios passed while the node had several defects that gave wrong answers or
halted the chain. No scenario changed the validator set or stepped a clock, few restarted most of the nodes at once, and
nothing ever asked a node whether it was ready or whether a block existed.

## How a scenario describes epochs

| question | choice | the other option, and why not |
| --- | --- | --- |
| Who joins? | The last nodes, in order. A node's number is then its validator index everywhere. | Any node could join, if every packet and every misbehaving wrapper translated between the two. `shuffle_stakes` gives large joiners without that. |
| What is a late epoch? | A fault, `late-epoch`, with the usual picks and times. | A delay in the `[[epoch]]` table would have needed its own rules for picks, pairs and bounds. |
| What is a node that is not a member? | It is touched by a fault, `absent`, which the plan derives. Only the bounds treat it specially. | Every check and the stand-in consensus would each have needed a second kind of excuse. |
| Who deceives a late node? | A `usurp` fault: former leaders sign their old slots and send them to everyone. | Without it, a late node merely hears nothing that it accepts, and voiding is never exercised. |

Real clusters refuse a scenario with epochs. The launcher would have to give epochs again after every restart and hold
roots back meanwhile, and the tests of the `kestrel` command already give epochs to real processes. Changes of address
are not simulated, since a simulated packet is addressed to a node.

## What counts as a wrong answer

The client asks only about blocks that consensus has rooted, so "it does not exist" is always false, and no fault excuses
it. "Ready" is wrong when the tip is short of a block that was rooted 5 s ago: a node has 3 s to give up on a slot, and 2 s
more are allowed for it to notice. Those two checks alone would pass a node that is never ready, so it must also be ready
at the end whenever more than two thirds of the stake is up.

## What the checks found

On the node of `0feb51d`, seeds 0 to 299 gave 126 failures, where all 300 had passed before. A scenario may be in several rows.

| scenarios | finding |
| --- | --- |
| 119 | A rooted block was said not to exist. |
| 18 | A node said that it was ready while far behind. |
| 1 | A node never became ready again, though more than two thirds of the stake was up. |
| 1 | A node returned a former leader's block after it had been given the epoch. |
| 8 | A node whose epoch was late missed later blocks, rooted blocks or a proof. |
| 4 | A mistake in the checker: a leader was expected to publish in the very instant that its late epoch was given. A fault now touches a node until the epoch is stored, for at most a second more. |

Two scenarios written by hand failed on that node too. In one, a node that had been down over an epoch's start kept three
proofs against a former leader. In the other, three validators with nearly all the stake restarted while the seven others
were down, and never became ready. Both pass now.

With late epochs and readiness mended, one of the 300 still failed. In seed 121, consensus rooted each block as its slot
ended, and four nodes were stuck for 5 s on an equivocated block. They went on saying that they were ready, because only
the latest root that they lacked was compared with its deadline, and that root was never overdue. The earliest is now compared.

Clock steps and later runs found more. Each defect of the node has a test in `crates/protocol/tests/protocol/`.

| seeds | what was wrong | where |
| --- | --- | --- |
| 61, 137, 169 | The slots that a wrong clock jumped over never got a verdict. | node |
| 191, 293 | A fast clock called slots missing slightly faster than they passed. | node |
| 200612, 201116 | No verdict came for the slot that was running when a fast clock was put right, or for those that the root passed just afterwards. | node |
| 200132, 200555 | A node that booted on a slow clock called slots below its own root missing. | node |
| 201498, 201806 | A node with a slow clock refused every root as premature, and said that it was ready. | node |
| 200017 and five more | A node on an empty disk, with its clock before genesis, said that it was ready. It now waits for one peer's tip. A full survey would be safer, but would have every node of a new cluster ask 128 peers at once. | node |
| 300317 | A node that had just been given a late epoch said that it was ready, with 14 slots still to fetch. | node |
| 68 | A leader was expected to publish 200 ms after its clock was put right, while it said that it was catching up. It is now let off for up to 5 s, unless consensus relied on it. | checker |
| 92 | A process that had booted on a wrong clock was expected to report earlier slots as live events, which is the replay's task. | checker |
| 400673 | A node on a fast clock had called a slot missing before it began, and was blamed for never answering. | checker |
| 111 | A node that had since lost its disk was blamed for calling a block missing that it once had on time. | checker |
| 200420 | A node with 83% of the stake and no peers was expected to be ready. | checker |
| 201291 | Consensus relied on leaders when 65% of the nodes had restarted and the rest were down, but such nodes wait for two thirds. | stand-in consensus |
| 300411 | The equivocator took a former leader's shred, which its own node was relaying, for one of its own, and panicked. | adversary |
| 94014940 | A node that had just restarted on a fast clock took a slot for one that it had missed, and its repair raced the trees. Allowing 400 ms for the clock made restarted nodes ready after 1.1 s and not 0.6 s. So it now hurries only for a block whose id it knows, and of which no tree has brought anything. | node |
| 94015338 | A node restarted with its clock set back, and its peers refused its probes for 5 s. It could confirm no address, used up its allowance, and sent its blocks to nobody. Peers now believe a lower nonce after 1 s. | node |
| 94008597 | Consensus relied on a restarted leader among four nodes of seven. The other three had become isolated while it was down, so none could vouch for it. | stand-in consensus |
| 95002302 | A jam was expected soon after its slot, but it begins with the next, which a halt had put off until its leader crashed. | checker |
| 96001319 | Consensus relied on a restarted leader, but named a new root every 400 ms, each as its slot ended, while blocks took 455 ms to arrive. The node had caught up, yet always lacked the latest root, so it was never ready and did not lead. That is what D4 and D5 say, and an engine whose roots always outrun a node's blocks would meet it too. | stand-in consensus |
| 96011927 | An equivocator sent its second version only to a node that was down for good, and the others were blamed for not proving it. They had just restarted, which had ranked them as worse victims than the dead node. | stand-in consensus |
| 96018363 | A node booted on a slow clock, which replayed blocks confirmed. After the clock was put right the node led five slots in a row, so no block confirmed the new clock, and it reported a slot 1 s late, as T1 allows. | checker |
| 97016677 | A node was crashed again while it was still starting, but the record said that the killed process had come up. The second crash therefore seemed to end 30 ms early, and the node was blamed for a slot that began while it was down. | simulator |
| 97017751 | A node that had just joined was to equivocate, while both other members lacked the epoch that lists it. Nobody repeated its challenges, so it sent no shreds (T4), and there were none to alter. | checker |
| 97015633 | The root passed two empty slots that had not ended by a node's slow clock. The clock was put right, which jumped over them, and the node waited for another root to report them. None came. It now reports the jumped slots that its root has already passed. | node |
| 97015431 | A full disk kept a node from storing an epoch, so its client opened the last slot 0.4 s after the fault had ended. The run stopped 29 ms before the report was due. A simulation now waits until 3 s after such an opening. | simulator |
