# The sizes of paths

## The problem

Format 6 needed an MTU of 1,460. Behind WireGuard it lived on fragments, and under loss the receiver's memory for those filled up ([bug 2031](bugs/2031-a-tunnel-with-loss-ended-delivery.md)).
A jumbo path gained nothing. [The envelope](wire-7.md) can pack and halve for any size, so the question was how a node learns the sizes of 2,000 paths for under 5 kB of probes a second.

## The design

| what limits a path | how it is found | how soon |
| --- | --- | --- |
| this node's interface | the routes to eight peers, every 5 s | before the first datagram |
| the peer's interface | the peer tells everyone, and each new process, by a short probe | half a round trip; up to 0.5 s after a restart |
| a hop at either end | half of a round's eight paths lose the usual size, so that end lowers all and tells everyone | within 14 s among 40 nodes, in virtual time |
| a hop on one path | that path's turn, or a `Receipt` that shows heavy loss | under 3 s after the receipt |
| nothing below a jumbo size | a trial, which the path's own traffic pays for | three round trips after its first 16 kB |

## Where it departs from the first specification

| specified | built | why |
| --- | --- | --- |
| A path has 1,232 bytes until the peer has told its largest. | It has 1,452. | Most pairs of 2,000 never exchange a receipt, so ordinary clusters would have sent halves for ever. The narrow end knows, and speaks up. |
| `largest` rides in a `Receipt`. | It is in each probe and echo. | A node that gets nothing sends no receipt. A probe is also acknowledged, and passes between a follower and its upstream. |
| An echo is short, since each sender tests its own direction. | The echo of a lone probe is as long as the probe. | A hop that narrows only inwards would have to be found by each of 2,000 senders, at eight paths in 10 s: 40 minutes. With long echoes the narrow end finds it in one round. Batches and jumbo probes do get short echoes. |
| `largest` is what passes on most paths. | The majority only ever lowers a node to 1,232. | In a cloud most paths leave the region, at 1,500. That would have ruled out the jumbo paths inside it. |
| Each jumbo path is proved again each minute. | Only one that has carried 64 times the cost of its last trial is. | 2,000 batches of 18 kB a minute are 600 kB a second. |
| Eight tests without an answer lower a size. | Sixteen whole trains before one long echo do, by [the coin](narrow-paths.md). | With eight, a sound path that lost every other step was lowered in 7 checks of 2,000. |

Sockets now set `IP_PMTUDISC_PROBE`. A batch then has "don't fragment" as a lone datagram has, and a forged ICMP message changes nothing that is sent. The price is that a tunnel which does send ICMP
no longer gets fragments meanwhile, and that an MTU under 1,260 no longer works at all.

## What went wrong

- **Two sites wavered.** A node first stopped calling its link narrow when six of eight paths passed. With half of the peers behind a tunnel a sample does that by chance, and its unchecked paths then lost whole shreds.
  It now takes a lead of 16, where a failure counts twice.
- **The first round began before the interface was read,** so at an MTU of 1,460 a node had 20 to 34 sends refused.
- **A leader's paths never went jumbo,** since only runs were counted, and a leader sends its heads single shreds.
- **A trial that was due said so with a deadline of time zero.** The layers above took that for a pause, and dropped the sets that they kept for pushes: 88% of pairs were on time at an MTU of 9,000.

## Results

Five real nodes, one behind an MTU of 1,420 with 2% loss, and blocks of 4 MB: that node had 36 of 52 on time under `cc66ecaa`, and has 52 of 52.
The audit runs real nodes at 1,280, 1,460, 1,500, 9,000 and a mix, and narrows a path under load with and without ICMP. No datagram is fragmented.

`promise.toml` with 150 nodes and eight blocks of 1 MB holds all five promises at each size:

| MTU | 1,280 | 1,500 | 9,000 |
| --- | --- | --- | --- |
| bytes for each block byte, to a live node | 1.82 | 1.75 | 2.25 |

The last figure is mostly the first trials, which cost 27 kB a path once: 4 MB beside a run of 8 MB. In a steady stream they are under a fiftieth.

## A survey in place of 2,000 trials

On [real machines](where-the-time-goes.md) with an MTU of 9,000, the mean datagram had 1,600 to 2,400 bytes, and trials were 350 packets a second. Among 2,000 it can only be worse: a path of a relay tree
carries about 16 kB a second, so it would pay for a trial every two minutes, and a proof lasts one.

| option | why not |
| --- | --- |
| Try all paths at the start, and keep the proofs. | That is 54 MB a node, and nothing would notice a hop that narrows. |
| Presume from the paths that traffic has proved. | A relay's traffic stays in its zone. In a cloud those paths are jumbo, and the others are not. |
| Presume from one end's random sample. | It would miss the one member in a hundred that is behind a narrow hop, which then gets nothing. |
| **Presume if both ends' random samples have passed.** | Chosen. That one member fails its own sample. |

What it can miss is a narrow link between two small groups that both reach everyone else: if each is a tenth of the members, about one such pair in 70 presumes wrongly, until a receipt or a check shows it.
A pass on a drawn path first counted as that path's own proof too. A quarter of the paths to a node then stayed jumbo for a minute after its hop had narrowed, so it no longer does.

Among 400 simulated nodes with 4 MB blocks, over their first 10 s, a node sent 2,673 datagrams for each block before and 2,368 after. That run is mostly the start, in which both kinds of trial run.
The size of a datagram is now set by [the runs](runs.md), which shrink as a streamed block's end nears.

## Datagrams for 250 kB

The aim was 60 at an MTU of 9,000, from a model of the first wave alone. `tiny-blocks` ran with 200 validators and 160 slots of 250 kB blocks, of which the first 140 had `times = 0.002`, so that the survey was over.
The packets of a run of only those 140 were then taken off. That left 158 from a live node for each block, and 455 at an MTU of 1,500, with the same waits. Both count control, and pushes to the dead.
So a datagram holds about three shreds of the eight that fit. Presumably that is all that one beat has for a peer, since a block has only two sets. That was not traced.

## What is left

- A hop of 1,420 that is not the node's own interface gives 1,232, and one of 8,500 gives 1,452. Nothing between is searched for.
- A follower's feed is never jumbo, since an upstream may not probe a guest.
- Trials do not give way to blocks.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **W8.** A greater size, up to both ends' `largest`, is used once the peer has echoed a lone probe of it, and both of a batch of two. That proof holds for one direction and one process, and for at most a minute. Guests have no such size.
  Among 60 members or more, a node also tries 20 random paths, in both directions. If all pass, it tells every member their least size as `surveyed`, which is otherwise 0. A path whose two ends have told one
  uses the lesser without a proof, unless a trial has failed on it. The node then tries one more path every 10 s, and draws a new sample if that or any other fails.
- **W9.** A node checks its paths in turn, and any whose `Receipt`s show that over half of the datagrams are lost. It lowers a path to 1,232 if 16 trains of short probes come back whole before one long probe does.
  If half of a sample of its paths need that, it lowers its `largest` for all. If most paths pass lone probes and lose batches, it stops batching.

## The probes' times

A node reads its interface's MTU every 5 s, and tells its peers if that is small. A hop in between is found by probes: every 10 s, a node checks eight of its paths in turn, and any path on which most datagrams are lost.
If most of those need a smaller size, it takes the hop for its own, and tells every member. So blocks can be late for up to about 13 s after a hop narrows in silence.

Some kernels take a GSO batch and then spoil it, so the same check compares batches with lone datagrams. While most paths lose only batches, the node sends without GSO.
It finds that about 3 s after it first hears its peers, or within 25 s of a later change.
