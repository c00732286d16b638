# An honest benchmark, and what is left above the floor

## The problem

`kestrel bench` could not guide a node towards 1 GB/s.

- Its `leader_ms` was 14 to 18, for coding and signing. We guessed that a real leader took 100. It took 279, at `61dbb4e4`: the guess had left out second copies, relay maps and probes.
- It kept every packet until the trial's end, so a rate was tried for a few seconds.
- It knew only relay maps, its peers had no GRO, and the node shared its cores with it.

## The choices

| question | chosen | what else was considered |
| --- | --- | --- |
| Where does the traffic come from? | Each leader is rehearsed with the real protocol. Duty comes from the real trees and stripes. Packets that leave together stay together, so the leader's runs need no second formula. | Running real relays too would take 2,000 nodes' work. |
| How is a minute checked? | Each block has an account while it is under way, and is then added to sums and histograms. | Keeping every packet would take several GB. |
| How does the disk stay small? | The benchmark frees old segments itself. | An archive would have the node copy every block, which by default it does not. |
| When are blocks read back? | At once in a rate trial, which costs the node about 5 ms for 8 MB. Otherwise afterwards. | Afterwards always, but a long trial's blocks are gone by then. |

## What went wrong

- **The first generator was 873 ms late at 1 GB/s.** It coded the chain on one thread at a time, and took fresh memory for each block. It now codes blocks before their parents
  are known, keeps its buffers, and finds the node's place once for all sets that share a tree. Together those brought it to 2 ms; they were not timed apart.
- **Slots cannot be under 10 ms,** so 8 MB blocks end at 800 MB/s. Beyond that the blocks grow.
- **Played carriers sent single packets while the node's own left in runs of five.** Played relays now join what they get within a millisecond, which gives runs of 3.3 in lanes.
  That is a model, and the one place where the traffic does not follow from the protocol's code. The node's own runs there are still longer, at 6.4.
- **The floor rose above the node,** once that had a faster coder. It now uses the node's coder, and sends in runs.
- **Socket buffers of 4 MB hid the processor's limit.** Every first failure was a few thousand drops, with no thread full. With the 32 MB of `deploy/sysctl.conf`,
  even `8f3efd57` takes 100 MB/s for a minute, where it had seemed to take 80 for seconds.

## The steps

These are single short runs on quiet machines, each on another host, so differences of a tenth or two mean little. The pages on [the coder](coder.md), [I/O threads](io-threads.md),
[runs](runs.md) and [jobs](jobs.md) have each change by itself. [The benchmarks](earlier-figures.md#one-node-among-2000) have the alternating runs.

| | median, CPU ms | most stake | leader | MB/s on 4 cores | in 16 lanes | socket buffers |
| --- | --- | --- | --- | --- | --- | --- |
| `61dbb4e4`, before any of them | 117 | 956 | 279 | 80 | 100 | 4 MB |
| `d4607119`: the coder and I/O threads | 98 | 772 | 271 | 80 | 160 | 4 MB |
| and early versions of runs and jobs | 70 | 306 | 224 | 160 | 160 | 4 MB |
| `ef617044`, first run | 62 | 374 | 194 | 200 | 200 | 32 MB |

## What is left

These are from `perf` at `ef617044`, on Zen 3. The floors are a bare prototype's on Zen 5, with GFNI and runs of 16, so part of each gap is the machine.

| CPU ms for 8 MB | took | floor | where it goes |
| --- | --- | --- | --- |
| median stake, 20 MB/s | 58 | 27 | The packet thread has 47: kernel 17, coding 6, hashing 5, and about 19 in pieces of 2 or less. Writing has 6, and sending 3. |
| most stake, 20 MB/s | 355 to 374 | 125 to 227 | The send threads have 262 to 277, which an earlier profile put at 84% kernel. Runs are 3.1 long, and not 16. |
| leader | 196 | 14 to 23 | The packet thread has 102, of which coding and hashing are 8 and the kernel 22. Most of the rest is probing and planning. Sending has 73, and gRPC 14. |
| median stake, 250 MB/s, 8 cores | 117 | 28 to 40 | Sending has 38, workers 24, the packet thread 24, receiving 12, writing to memory 11, and gRPC 6. |

In order of what each would gain:

1. **Runs are short.** A streamed block gives runs of 2.5 to 5, and a send costs about the same whatever it holds.
2. **Every packet still passes one thread.** At 18 to 24 ms a block that thread is full at 330 to 440 MB/s, and bursts queue there well before: the p99 of relaying is over 50 ms at 250.
   A quarter of its time is the kernel and an eighth is copying, and nothing else is over a twentieth. So tuning will not reach 1 GB/s. Receiving and relaying must be divided among threads.
3. **A block costs more at a high rate.** One core handles 8 MB in 67 ms at 80 MB/s, and four take 104 at 200 MB/s. Part of that is duty, which more than doubles between those rates.
4. **A cold node cannot take its highest rate.** Trials at 250 MB/s failed in their first second or not at all.
5. **The leader's floor counts no control traffic.** Over a third of its packets are maps and probes, so 30 ms needs another protocol, and not faster code.

## Tests that changed

The three tests of `trial.rs` moved to `accounts.rs` with the code. The half of `a_node_is_right_only_if_it_stores_the_block_and_relays_exactly_what_it_owes` that was about storing is now
`a_block_is_right_only_if_its_own_bytes_are_read_back`. `a_loss_that_is_not_a_share_is_refused` is now one case of `options_that_the_benchmark_cannot_follow_are_refused`.
