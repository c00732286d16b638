# An attempt to break the law and the shards

A model that wrote neither tried them on real processes. **No block was lost or wrong, no slot was signed twice, and no node stayed stuck.**
The machine had a load of 60 to 120 on 32 cores throughout, so each run that failed by its timing was repeated on four idle ones.

| bug | what | state |
| --- | --- | --- |
| [2643](bugs/2643-a-forgotten-block-was-called-missing.md) | A slot could be told `Missing` just as its block was forgotten. | fixed |
| [780](bugs/780-jitter-was-taken-for-a-limit.md) | Steady jitter makes leaders refuse blocks again. | open |
| [2642](bugs/2642-the-first-blocks-of-an-overload-wait-for-its-end.md) | The first blocks of an overload stay incomplete while it lasts. | open |
| [2644](bugs/2644-shards-drop-a-burst-of-late-shreds.md) | Shards drop a burst of old slots' shreds. | open |
| [2640](bugs/2640-last-witnesses-crowd-a-tiny-disk.md) | Last witnesses slow a node on a full disk of 5 MB. | open |
| 2230, [2641](bugs/2641-the-simulator-took-an-unconfirmed-proof-for-an-accusation.md) | Two false alarms of the stand-in consensus. | fixed |

## The shards

`just trials -k tides` has six validators and a follower carry small blocks, with bursts of 8 MB a slot between them. So nodes take several shards, and give them back 10 s later.
A fault falls on each burst: a power cut, thirty short pauses, one shared core, a policer, a second signer, a pause, a cut, or a leader's death in mid-block. Pauses or a shared core fall on each narrowing.

It ran once each with one lane, four lanes, and two lanes under consensus, at `4ee88507` with debug assertions. That is **before the law**, and before answers and feeds moved into the shards.
Nodes widened and narrowed 75 times, and the trials' rules found nothing in 183,000 entries. A transport peaked at 99, 120 and 157 MB beyond its `memory_bytes`, where its guide allows 132.

## The law

`tests/bugs/network/rough_weather.py` gives six nodes one of 22 kinds of trouble for 8 s. From 4 s after that, no block may be refused or late.

| at `ad204970` | result |
| --- | --- |
| 80 ms of jitter with blocks of 1 MB, longer routes, 15% loss, frozen links, pauses of all nodes, one slow member | none refused at any time |
| 60% loss, a deaf or a mute majority, two validators, slots that follow consensus | passed |
| short and bloated queues, policers, links of 1 Mbit/s, flapping links, restarts at the limit, four lanes, a slow node with most stake, a load that falls or stays | passed with two clusters on four cores |
| the same with five clusters on those cores | eight of ten failed. Five still refused blocks 4 to 9 s after the mend, and in four a block of the chain had not come 13 s after it. The imitated network then ran up to 405 ms behind. |
| transports | 14 to 25 copies of blocks from the first seconds never came, although their `Publish` had succeeded. `f895d805` lost 20. |

Even in the runs that passed, the slowest block of the chain mostly took 11 to 18 s, which is bug 2642.

## The bugs' scripts

All ran at `f895d805`, but for 14 that need releases before `cc66ecaa` and seven that build a program. Of 254, 16 failed.
Sixty ran again at `ad204970`: nearly all of `field`, `network` and `wire`, and five others.

| script | what became of it |
| --- | --- |
| 780, 722, 2003 | They found bugs 780, 2640 and 2644. |
| 2023 | No route refuses a batch now that datagrams are fitted to it. A preloaded library does, and `cc66ecaa` still fails. |
| 2032 | It needs `conntrack`, and passes with that. |
| 779, 781, 782, 810, 811, 819, 827, 1030, 2001, 2002, 2020, 2031 | Each failed once on the busy machine, and passed when it ran again at `ad204970`, all but 2031 on idle cores. |
| 828 | It failed in all three runs, with 31, 16 and 1 of about 1,400 completions late. It wants more free cores than four, so that is undecided. |
| 799, 831, 834 | They failed once, two by their own checks of the machine's speed, and did not run again. |

## The explorer

360 fresh seeds passed shortly before the law. At `ad204970` one of 900 failed, which was bug 2643. Half of each had lanes.

## Not tried

The tides under the law, a faulty card beyond the scripts of bugs 2001 and 2005, a slow disk beyond that of 2020, leaders that ignore their grants, and more than seven nodes.
