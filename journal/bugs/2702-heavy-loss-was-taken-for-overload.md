# 2702. Heavy loss was taken for overload

**Seen** in two tests of `crates/sizing/tests/against_sim.rs`, which had passed before the control law. Among 60 simulated nodes with four lanes of 400 kB and 42% loss, leaders were told 0.5 MB/s
where `f895d805` said 20, and most blocks never arrived, with repair off.

**Cause,** from a trace. A node's figure for the paths' loss began at the promised 15%, and rose beyond that with a time constant of 200 periods. It stood at 18% when a set was first short, 1.4 s into the traffic.
The other 24 points were taken for a limit, although the node had lost as much in 3 s of idling.

**Fix** (`law/idle.rs`). What a node loses while it is sent less than the floor of a grant is the paths' own, and counts at once. It must be four deviations over the promise, so runs at the promised loss are left alone.
The median flow must bear it out, and so must the probes if there are any, since one liar can raise a sum.

| where the idle loss comes from | four lanes at 42%: runs with no late block | one lane at 50% |
| --- | --- | --- |
| nowhere, as before | 0 of 1 | not run |
| the probes, bounded by the median flow | 6 of 6 | 0 of 3. Without zones or lanes only leaders probe |
| the median of each flow's own idle counts | 2 of 6 | 0 of 6. A flow has a handful of datagrams, and the median of such counts is far too low |
| **the sum of all flows, bounded by the median and the probes** | **6 of 6** | **6 of 6** |

**A wrong guess.** The first blocks were thought to go at a rate for 15%. They did not: leaders had measured the loss by then.

**What is left.** Heavy loss that *begins* under load looks just like a new policer, and only sending less tells them apart. When the loss steps from 1 to 42%, the blocks of seven slots are late, and then the cuts are taken back.
That loss is far beyond the promise, and the planner says nothing of a change in the loss.

**Tests.** The two of the planner, as they were at `f895d805`, and three of the law's own.

## 2701, beside it

A node that read 4 Mbit/s behind a buffer of 1 s granted 7 to 16. A grant went under its floor only for a queue that *grew*, and that buffer fills in one step, as in a stall.
But a stall's buffer overflows once, and this one goes on overflowing. So six periods of loss behind a long delay now lift the floor too. Both tests have their bounds of 2 to 5 Mbit/s back.
