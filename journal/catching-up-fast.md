# Catching up, filling in and reading at speed

The aims were 500 MB/s and 5,000 small blocks a second for catching up and for filling in, 1 GB/s through gRPC, and a feed of 80 MB/s in 16 lanes.
**Real nodes miss the first, and `Publish` and the feed are not shown to meet theirs.** In virtual time, where work is free, catching up and filling in meet both rates once a process is 2 s old.

`crates/api/examples/throughput` measures all of this on real nodes, and checks every byte. "Before" is `05b2b4cd`. [The benchmarks](earlier-figures.md#restarts-and-catching-up) have the results.

## What held it back

| limit | how it was found | change | gain by itself |
| --- | --- | --- | --- |
| Asking was capped at 1 Gbit/s, and serving at 800 Mbit/s. | 74 MB/s in three runs of three | earned requests, and rates for history | 74 to between 202 and 266 MB/s; about 620 in virtual time |
| A small block whose header had left the catalogue took five requests, and the pace of 72 packets. Tracing scanned the window for each header, and sampled the lineage for each block. | 21,874 requests for 10,000 blocks, and a profile | the true price, short gaps, no hedge without misses, and a window of 256 | 2,000 to 4,300 blocks a second. These were not timed apart. |
| Each rooted block scanned all the slots in memory. | a tenth of the packet thread | a range | not timed |
| Filling in took two round trips and two syncs for each block. | by reading | the window of catching up | 130 to 6,670 small blocks a second; 63 to 242 MB/s with the new pace |
| A byte stream behind the cache waited for the disk for each set. | 430 MB/s, where `GetBlock` made 1,300 | it reads a run ahead | about 1,000 MB/s, though the two were timed on different machines |
| A feed was paced for one lane. | by reading: 800 Mbit/s, for a stream of 960 | the pace follows the backlog, and shreds go in runs | none was shown |
| Rounds came every 3 ms, however much they visited. | a third of an overloaded packet thread in `kestrel bench` | a rest of 5 µs for each visit | not timed |

## The pace

A link that is not declared counts as 10 Gbit/s, so simply lifting the cap would flood a real link of 1 Gbit/s, or a slow processor. That was not built.

The old pace stays, and needs no evidence. Beyond it, each answer that has come with under 10 ms of queueing earns one more request. So what is in flight grows
by the old pace for each round trip, and falls back to it within a round trip of a queue forming. This needs no estimate of a rate. Loss lowers what an answer earns,
for links that drop packets without queueing them. Links of up to 2 Gbit/s behave as before.

On a machine with a load of over 100 this gains next to nothing (97 to 141 MB/s), since threads wait 10 ms for a core. That is the purpose.

Filling in shares the fetcher, its pace and the window with catching up. It needs no trail, since it goes the way that ids prove.

## What failed

- **Serving every block at the link's rate** (`bf1f46c4`) let three greedy askers take more than `a_greedy_asker_is_limited_and_does_not_shut_out_others` allows. Recent blocks
  keep their old rates. The cost that remains is that members who ask for final blocks can take a quarter of a fast link, where they could take 800 Mbit/s.
- **Sending every answer as a run** (`d8d67c01`) made an overloaded cluster understate its capacity, on three seeds of four. The likely cause is that a whole run is charged past
  the cap on the measured link's backlog. Only history goes as runs.
- **Wrong guesses.** The disk, the 10 ms and the queue to the store each looked like the next limit. None is. These are MB/s in three runs on a quiet Zen 3:

| | |
| --- | --- |
| as built | 202, 217, 262 |
| 20 ms; 40 ms | 209, 228, 269; 222, 226, 290 |
| four times the queue | 217, 221, 294 |
| 40 ms and that queue | 244, 254, 249 |
| folders in memory | 200, 259, 300 |

## What is left

The asker's packet thread was about 85% busy, at 3.7 µs for each shred. BLAKE3 took 27% of that, the coder 13%, copies 8% and signatures 5%. Each server's threads were under a quarter busy.
The workers were idle, because a repaired set counted as one piece of work and not as two. It now counts as two.
By itself that took 215, 233 and 235 MB/s to 243, 252 and 284, in alternating runs. That is less than the profile promised, and there is no later profile.

- Answers of bare shreds would save one of the two hashes of each payload, and 23% of the bytes. They need a way to blame a peer that garbles them.
- A long chain is traced before it is fetched, at 64 blocks or 264 sets for each round trip. Across the world that is the limit for small blocks.
- `Publish` makes 70 MB/s through the library and gRPC alike, since each call waits until the leader has paced its block out. So gRPC's own limit for it is unknown.
- In the feed's trial the 16 validators themselves are late, with a p99 of 1.4 to 2.2 s before and after. It says little about the feed.
- The audit's `test_a_node_catches_up_on_a_disk_smaller_than_the_chain` failed once on the clock, at a load of about 150, with 50 of its 60 blocks fetched. The disk also filled near its end.
  At a load of about 70 the same binary passed in 94 s, beside one without these changes that took 108 s. The cause is not known.
- Bugs 138, 425, 465 and 482 are in the timing of repair or in the old pace, which did not change. Bug 203 was not tried.

## Unread calls (bug 141)

The transport keeps two sets for each unread `GetBlock`, and cannot be made to let go. So the calls are counted. Refusing the 257th would break clients that read promptly,
and letting it wait could hang a client that holds the others. So it waits while the others move, and is refused once they have stood still for 5 s. Each connection has one place of its own.

## Tests that changed

- `earlier_blocks_are_filled_in_only_when_asked_and_need_no_epoch` requires that filling in is still under way when two live blocks come. It is now over before the first.
  So the test drops repair's shreds until the second is published. It keeps every assertion, and adds that the filling then ends within two slots.
- The tests of bugs 141 and 402 have lost their marks.
