# Parcels, reader threads and wake-ups

[Shards](shard-threads.md#without-reader-and-send-threads) have since replaced the reader and send threads.
[Packets, turns and threads](packet-io.md) has the design that this changes. Unless a figure says otherwise, it is from the optimised
development build on a Zen 5 machine of 32 cores whose load was 90 to 120. Only counts and shares mean much there.

## The problems

- The packet thread admitted, charged, sealed, queued and sorted each packet by itself. The node of most stake sends 170,000 for a block.
- That thread also read the socket, which overflowed at 100 MB/s while the thread was 65% busy. With 16 lanes, 46% of its time was in the
  kernel, since it did its own sending.
- A block of 2 kB took 3.4 ms among four transports on loopback, and cost each 4.7 CPU ms.

## One action for a run

`send_run` admits a peer and charges the link once, and queues a *parcel*: the peer's key and a reference to the run. Whichever thread
sends it makes the MACs. The outbox finds the parcel's GSO batch with one hash lookup, and the send threads share the turn's whole pile.
An address that is not confirmed is still admitted packet by packet, since its allowance can end within a run.

With relays that sent runs of 9.4 shreds on average, the node of most stake took 261 CPU ms for a block handed over whole, in one run under `perf`:

| | share of the packet and send threads' samples |
| --- | --- |
| send threads: the kernel, with delivery on loopback | 51% |
| send threads: MACs | 6% |
| send threads: laying the datagrams out | 4% |
| packet thread: `send_run` and the outbox | 3% |
| packet thread: all else | 31% |

**Not built: laying a run out once, and changing only its tags.** It would save at most the 3% that `memmove` takes, which is 0.43 µs for
each peer. But the buffer could then hold only one peer's datagrams at a time, so each peer would need a system call of its own.

**Not built: AF_XDP.** Sending is still this node's largest cost, but with runs the kernel takes 0.76 µs for a packet, delivery included. A prototype of
AF_XDP in copy mode took 0.95 µs on veth, without delivery. Only zero-copy mode can gain, and it needs a real network card to be judged.

About 8% of the send threads' time is in four kernel functions that write to the socket which they share. A socket for each thread might save that.

## One mechanism for reading

The flood filter's threads became the node's readers. One runs while over 125,000 datagrams a second arrive, and the packet thread then
also hands over all its sending. A flood adds the other threads and the filter.

| choice | the other option, and why it lost |
| --- | --- |
| The rate of datagrams decides. | The packet thread's busy share rises when the machine is short of cores, so 1,000 crowded processes would all start threads. |
| The reader copies datagrams end to end into reused buffers. | GRO needs 64 kB for each message. Passing those buffers on would pin 4.3 MB for a read of three datagrams. |
| Both threads nap, for 0.2 and 0.5 ms, and neither wakes the other. | A wake-up for each read costs two more system calls, and gains under 0.5 ms. |
| Threads sleep when they are not needed. | The filter ended its threads, which blocked the packet thread and lost what they had queued. |

These were decided by reasoning, and only the first column was built.

**The rate alone was wrong at first.** It counts the datagrams that the packet thread *handles*, so the slower that thread is, the later it gets help. On a quiet Zen 3
machine, every trial's first failure was 1,000 to 8,000 drops at the socket, with no thread full. A turn that cannot empty the socket now starts the reader at once.
Whether that removes those drops has not been measured.

On that machine, from `61dbb4e4` to `d4607119`, which has these threads and the new coder but no runs, the node of most stake went from 956 to 772 CPU ms, the median node
from 117 to 98, and 16 lanes from 100 to 160 MB/s. One lane on four cores stayed at 80 MB/s. The outbox and the reader were not timed each by itself.

A crowd costs what it did. With 96 processes and blocks of 100 kB, alternating runs took 273 and 271 CPU ms a MB before, and 259 and 275 after.

## Wake-ups

`cargo run --example small_blocks` gives these figures. Under `strace`, one node made about 84 `recvmmsg`, 54 `ppoll`, 28 naps and 33 `sendmmsg` for a block.

The wait had three causes. Any turn with two datagrams was followed by a nap of 1.5 ms, which not even a client's call ended. A timer that was
already due waited for the grain of 1 ms. And `broadcast` waited for the packet thread twice. Now a quiet node saves up 12 ms worth of
wake-ups, for packets and for timers, so its rate of wake-ups in the long run is what it was.

| four transports, 2 kB, three runs side by side | p50, ms | CPU ms for a block | wake-ups for a block |
| --- | --- | --- | --- |
| before | 3.4, 3.4, 3.8 | 4.7, 4.7, 5.0 | 85 to 88 |
| after | 1.4, 1.9, 2.2 | 3.5, 4.3, 4.9 | 74 to 77 |

A trace of one block then showed no gap between the signature and the last delivery, but the four nodes ran one after another on the crowded machine.

**I expected the naps and the hand-overs to be the CPU's cost too, and they were not.** The profile is flat, and a wake-up with cold caches takes about 45 µs
whatever it is for. For each block of 400 ms, each node sent 4 shreds, and beside them 20 statuses, 19 probes and 18 answers. Only less control
traffic lowers that cost.

## The warning that said 0 Mbit/s

It gave the rate at which the kernel *took* datagrams. After a full socket has been replaced, the new one takes none while the old one drains. The warning
now counts what drains too. The kernel reports that as memory, so the figure is an upper bound: a link of 8 Mbit/s gave 13 in three runs of three.

## Tests that changed

No test was renamed or removed.

| test | change |
| --- | --- |
| `what_a_full_socket_does_not_take_is_bounded_in_bytes_and_bulk_is_dropped_first` | It offers the same 200 MB in pieces of 100 kB and not 1 MB, since chunks are now cut by their time. The limits are the same. |
| the outbox's other tests, and `a_strangers_greetings_do_not_crowd_out_a_followers_feed` | Only the calls changed. |
| `written_bytes`, in the node's `history` tests | It takes a blank part of a page for blank. A reading that raced with the sealing of a segment ended 32 bytes into a page, and the whole blank megabyte before it then counted as written. That failed `a_node_that_is_further_behind_than_its_disk_holds…` in about 3 runs of 100. I first blamed the store's room for witnesses. |
