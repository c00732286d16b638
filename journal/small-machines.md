# Partners on machines at their limit

## The question

At `8f3efd57`, 125 machines of two cores delivered 36 to 48% of 8 MB blocks within 1 s, and 86% with recovery switched off. Is recovery now better than none on such machines?

One machine cannot say. There, 125 nodes at 20 MB/s would need several times its cores, and the limit that caused the collapse is missing: tunnels that share each node's own cores and drop packets.
The simulator's packet limit only imitates that. The size is that of the earlier run, so that the two can be compared.

## The runs

There were 125 virtual machines of two cores, 25 at each of five sites with round trips of 14 to 226 ms, and an MTU of 1,500. The network lost 15% of the packets. Stakes were `mainnet`, and links were declared as 700 Mbit/s.
A run had 40 slots. A twentieth of the nodes was down from the start, and another from slot 20.5. The machines' processors may differ by a factor of two. No run is left out.
*First wave alone* has `later_waves` and `repair` off, but leaders are still slowed, which they were not at `8f3efd57`. A refused block counts as missed everywhere.

| block | commit | recovery | within 1 s, on seeds 71, 72 and 73 | p50, ms | wire bytes |
| --- | --- | --- | --- | --- | --- |
| 4 MB | `2442f33e` | partners | 100%, with a p99 of 293 ms | 121 | 1.76 |
| 8 MB | `2442f33e` | partners | 76%, 56%, 77% | 595, 888, 712 | 1.84, 2.15, 2.01 |
| 8 MB | `2442f33e` | first wave alone | 60%, 66%, 76% | 764, 703, 612 | 1.76, 1.83, 1.87 |
| 8 MB | `1e09b006` | paced later waves | 72% | 725 | 2.07 |
| 8 MB | `1e09b006` | first wave alone, with its wider margin | 91%, 61%, 77% | 523, 810, 673 | 1.83, 1.95, 1.97 |

At 4 MB, `8f3efd57` had a p99 of 358 ms and 2.15 wire bytes, on other machines of this kind. No run read a wrong block or lost one, and no node held over 91 MB.

## The answer

**The collapse is gone, but the aim is missed.** At 8 MB the mean is 70%, where it was 42%. That is level with today's first wave alone (67%), and under the wider one (76%). The seeds differ by more than the designs.

Over half of the miss is blocks that their leaders refused, nearly all as over capacity: 6 of 30, 9 of 37 and 3 of 35. The runs with a first wave alone have such blocks too: 1, 6 and 5, and 1, 7 and 4.
So the next thing to try is whether the gauge takes a busy processor's delays for a full network, and slows leaders too soon. A run without slowing would show that, and was not made.

[A later run](many-machines.md#3-machines-at-their-limit-better-again-and-still-missed) had 86%, against 89% for the first wave alone.
