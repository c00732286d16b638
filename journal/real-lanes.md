# Sixteen lanes on real processes

## The problem

`kestrel cluster --scenario scenarios/real-lanes.toml` had 87 to 90% of its pairs within 1 s on a quiet machine of 32 cores, and its leaders refused 78 to 132 blocks (bug 490).
Even a healthy run takes about 26 of those cores, and 0.7 of each packet thread. So every node is briefly behind now and then. Profiles and counters showed that being behind made more work, in five ways.

| what was seen | cause | change |
| --- | --- | --- |
| `malloc` and `memmove` took over a quarter of the packet threads. | The launcher's network copied a shred for each recipient. It copied each arrival too, for a wait of 1 µs that it rounded up to 2.5 ms. | It holds parcels, and passes on at once what the link could have brought. |
| The packet thread read and sent everything itself. | The launcher turned the reader threads off on any limited link, for the sake of junk. | It does so only if some node is dishonest. |
| Pushes were 14% of all packets in the first 2 s. The simulator needed none. | A status lacked what was waiting in its sender's socket, or was itself late. | Its stamp says how far the sender has read, and partners and leaders allow for its age. |
| Repair rounds took 30% of a late node's packet thread. | The rest after a round counted sets, but not the 900 live places or the wanted blocks. | It counts those. |
| A restarted node never became punctual. | Catching up took the time that live blocks needed: 35% for rounds, and 13% for looking through the waiting roots at each block. | Repair's slow start runs backwards while the socket has a backlog, and rounds rest longer meanwhile. A block that does not connect starts no such look. |
| The simulator failed this file too: a restarted node missed 29 blocks. | Blind pushes filled its link of 10 Gbit/s with 5.6 times the stream, which no node reads. | Pushes count a link as at most 2 Gbit/s. That is now 2.3 times. |

A leader also left a head out for up to 30 s if its shreds came back 35 ms late. It now takes a second look. [Bug 560](bugs/560-overloaded-lanes-accept-blocks-that-come-late.md) has the changes to the lanes' pace.

## What each change gains

These are release builds on the quiet machine. The middle build lacked the reader threads, the changes to catching up, and the cap on pushes that are not blind.
One run with a change off says little beside the spread of the three with all on.

| build | within 1 s | blocks refused | wire bytes |
| --- | --- | --- | --- |
| before | 87.2, 88.4, 89.9% | 132, 78, 95 | 1.95 to 2.06 |
| middle | 97.9, 96.7, 96.1% | 19, 12, 22 | 1.68 to 1.71 |
| that, without the age of statuses | 97.4% | 9 | 1.75 |
| without the second look | 97.6% | 15 | 1.75 |
| without counting places towards the rest | 96.9% | 22 | 1.74 |
| without the lanes' parts of the pace | 96.7% | 30 | 1.69 |
| without the cap on blind pushes | 97.1% | 22 | 1.71 |

In the middle build nothing was late before the restart. The launcher's copies, and the later changes, were not measured by themselves.

With all changes, a debug build on a busy machine had 99.9% within 1 s and refused no block. One pair was late, by 13 ms. The p99 was 330 ms, and a node took at most 295 MB.

## Half an hour

Five processes of the middle build ran four lanes for 30 minutes, with 15% loss and a cut in every slot: 72,000 blocks, at 0.6 MB/s. All five promises held.
Resident memory was 73 to 74 MB after a minute, 82 to 85 after ten, 84 to 88 after twenty, and 85 to 93 from the 23rd to the end. It reached 107 MB while the chain was read back.
It rose in steps, of which the last two came in the minutes of the index's largest merges. Merges are bounded, and the last made a file that is not merged again. So the rise has probably ended, but only a longer run can show that.

## Wrong guesses

- Removing the launcher's copies was not enough: the next run on the busy machine had 89%, where the one before had 85%.
- A quarter of one profile was the kernel touching fresh memory, which is dear on that virtual machine. Touching it beforehand removed that, and the run collapsed all the same.
- We took the restarted nodes to be flooded by repair. But with repair slowed to 10,000 shreds in 4 s they were still late. It was planning the repair that took their time.
