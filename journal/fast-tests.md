# Faster tests, and a launcher that tells the truth

## The tests

At `8f3efd57` the tests took 34 minutes of processor time to build, and `cargo test` then ran 42 programs one after another, for 16 minutes on under 4 cores.
Timed one by one, the 1,868 tests took 59 minutes of processor time. On a busy machine, the 223 that took 8 s or more had 87% of the time.

| tried | result |
| --- | --- |
| A profile of six of the longest tests, in the hope of one slow dependency or debug assertion | Flat: no function had a fifth of any test. Nothing was changed. |
| One test program for each crate | 17 fewer programs to build and link, at 8 to 11 s each for the larger ones. |
| One test program for the workspace | Not built. Every change would compile every test again. |
| cargo-nextest, with the longest tests first | All programs run side by side. It is one more tool to install, and `cargo test` still works. |
| A quick tier that cuts each test off after 2 s and counts it as passed | Not built, since a test that never reaches its assertion must not pass. |
| A quick tier that skips whole modules | Not built. A change to roots would run no test of roots. |
| A quick tier that skips a generated list of names | Kept. A stale list only makes it slower. |

## A tier for the slowest tests

At `cc66ecaa` the README's command took over ten minutes on 32 cores. A wrapper timed each of its 2,572 tests, on a busy machine.

| tests | processor time, s | what sets the wall time |
| --- | --- | --- |
| the simulator's 104 | 3,600 | three tests have 1,960 of that |
| the protocol's 1,258 | 1,710 | one takes 157 s on one core |
| the planner's 19 | 1,120 | |
| the explorer's 59 | 950 | one takes 370 s on one core |
| about 600 in real time | 380 | they wait for 1,140 s in all, eight at a time. One waits for 99 s, and those that run alone wait for it |

That is four minutes even if it packed perfectly, so no order of the tests gets under five. Running the simulations beside the real-time tests was not tried, since it invites failures by chance.
The slowest tests now have a step of their own in CI, and the real-time ones run ten at a time.

The broadcast's tests were in the protocol's one program of 28,000 lines. 37 files moved to `broadcast`, and their network to `testkit`, so the two programs build side by side.
The network of transports lives there too, and shares its keys and its queue of datagrams. It still has a loop of its own, and so has the fuzzer's rig, which drives one node.

## Bugs 323 and 341

A member that stalls greets the others and asks to be fed, as a guest. The launcher's link hook took the guest's index for a member's, and panicked.
Greetings did not pass the hook at all, so they crossed every cut. Both now go by address through the scenario's links.

The reports of lost data had three causes. The checker took a dead node, which was never read, for one that had lost its blocks: a long cut on the old build
gave `data_lost` that way. The launcher took a stopping node's `UNAVAILABLE` for an absent block, which was read in the code but not reproduced.
And a block could complete just after its last read. Eight nodes that were still catching up showed that in three runs of three, which is now a test.

## Bugs 328 and 329

Expanding `~` was rejected, since a service's home is rarely what its author had in mind, and an existing folder named `~` would silently be left behind.
A further CSV column is refused only while a known one is absent, which catches misspellings and still takes a column of names.

The histogram of completions now counts from a slot's start, as `kestrel top` does. The alert could not stay on it, since a slot may be longer than a second.
