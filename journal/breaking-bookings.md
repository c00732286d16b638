# An attempt to break bookings

A model that wrote none of [the bookings](bookings.md) or [the failover](failover.md) tried to have a slot signed twice, and to get a healthy validator stuck, as an operator with bad luck might.
It read the code, and ran real processes on one crowded machine, in a network namespace.

## What it found

| finding | found by | outcome |
| --- | --- | --- |
| Under consensus, a keeper that runs on its spare forgot its bookings at each restart. **A slot was signed twice,** within the stated assumptions. | reading, and then a script | [fixed](bugs/2200-a-restarted-spare-forgets-its-bookings.md) |
| After a spell of fast clocks, the keepers refused every slot until the time had caught up. | the same | [fixed](bugs/2201-a-fast-clock-bars-the-slots-that-it-skips.md) |
| A keeper restarted with the right time. Ten seconds later its clock and the wiped leader's went back 15 s, and **a slot was signed twice.** The threat model named only a clock that is set back at the restart. | the same | The limit is now stated in full. A keeper without a disk cannot tell this from having booted on a fast clock, for which it must not idle. |
| The guide's step that makes a spare the only host changed its default `terms_dir`, and so left its keeper's file behind. | reading | The step now keeps the directory. |

## The random search

`tests/bugs/keys/bad_luck.py` runs three hosts of one validator among three keepers, or up to four: the first host, a copy and a spare. One keeper runs on its own spare. Every host has the floor 0, and proposes
its own bytes in every slot of 200 ms. Every eighth block is streamed. A signer forgets its record at each start. Most of the time the hosts cannot hear each other, and get no blocks.
A signature is any block that `Publish` returned, any first set that a node verified, and any proof.

| runs | faults | slots signed | signed twice | until the last host signed steadily again |
| --- | --- | --- | --- | --- |
| 20 with bookings, 8 of them before the fixes | 1,401 | 5,599 of 9,171 | none | 0.7 s in the median, and 2.3 s at most, in 84 cases |
| without bookings, on the clock | 17 | 50 of 83 | 27 | |
| without bookings, transports under consensus | 92 | 290 of 388 | over half | |

The runs mixed both schedules with two lanes, signers, transports, and epochs that were extended and changed the keepers and their stakes. The faults were 305 wipes and restores, 94 restarts for a backup, 183 splits
with up to 15% loss, 192 pauses, 182 kills of one or all keepers, 55 full disks, 170 clock steps and 220 takeovers, of which 47 were interrupted and 56 named the old host.
The time counts from the kill of the other hosts, or from the takeover after it. The network and the keepers had been sound for 3 s by then.

**The search found none of the four.** With three keepers, one that forgets is hidden unless the others are split just then. Scripts with a single keeper are the sharper tool.

## Single trials

Each ran once, with a script that is not kept.

| trial | outcome |
| --- | --- |
| A lone keeper is killed 30 times while it syncs bookings as fast as they come, half of the times after its disk was filled. The leader is killed too, and asks for its last slot again. | 1,386 slots signed, and all 29 repeats refused |
| Epochs turn bookings on, replace every transport key, turn them off and on again, with a takeover between; both schedules. | It signed within 1.2 s of each step. On the clock it took 3.0 s after all keepers had restarted for their new keys. With bookings off the spare refused, and named the remedy. |
| A spare takes over with its clock an hour ahead, dies, and returns. A first host that never heard of it returns, and is forced while the spare is paused. Both schedules. | The right host signed within 2.3 s each time. |
| A takeover in the middle of a streamed block of 2 MB | The spare was refused that slot, and the old host finished it. |
| The first host and its signer are upgraded, and a spare of `cc66ecaa` tries to take over. | Refused, with and without `--from`. The first host signed on. |
| Two of three keepers run `cc66ecaa` when an epoch turns bookings on. | They refuse the epoch, and nothing is signed. It signed 0.4 s after one of them had been upgraded. |
| `upgrade_after_a_takeover.py`, and the guide's example as it is printed | Both work. |

## Not tried

Power cuts at a keeper, clones of a process's memory, lying keepers, more than five validators, and a validator with a chain that is being rooted: every block here had no parent.
