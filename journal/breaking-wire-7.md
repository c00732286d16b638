# Trying to break wire format 7, the beat, shared commits and shards

These four landed within an hour. A model that had written none of them ran them on real processes, and judged by what clients sent and got.
**No block was wrong, no confirmed block was lost, and no vote came twice.** It found [bug 2380](bugs/2380-a-sender-reorders-beyond-the-window.md) and [bug 2381](bugs/2381-a-firewall-of-listed-ports.md).

## Method

Three to six nodes ran in network namespaces behind a router, on three cores of an overloaded machine, so nothing here is a measure of speed. Two lanes published blocks of up to 500 kB,
beside votes of up to 16 kB and questions over QUIC. Nodes had four shards and one in turn. At the end every node had to serve every block, byte for byte.

Each row was run once or twice, on a development build of about `b74b2d1b`. Those with † were also or only run on a release build of about `cced5d6b`.

| trial | result |
| --- | --- |
| Kills, stops and six quick restarts in a row, each time with 1 to 16 shards; with a follower, mixed MTUs †, and transports | held |
| Pauses of 1 to 12 s; a move to another port, IP or both; a follower and a validator behind NAT | held |
| Every datagram copied, at 3% loss, with restarts | held |
| Recorded datagrams replayed before and after restarts of either end | Each vote came once, also the first after a restart. |
| A hop that narrows in silence from 9,000 to 1,500 and to 1,280 | Some votes were lost, and some blocks repaired, for under 5 s. |
| Slots from 300 ms to 100 and to 1,500, with a node down, one wiped and one without the epoch; with bookings | held |
| 12 kills under four lanes, and over 30 cuts of power to ext4 images under six †, with a beat of 5 ms | Every `complete` was on the disk before the node could hear a peer, and `inspect --verify` found no flaw. |
| Folders of `cc66ecaa`, stopped or killed under load, with a laggard and a follower | held; each release named the other's format |
| Widening in the middle of a stream, in a copy of the program whose threshold was 200 times lower | held |
| `kestrel cluster` on `demo` with seven nodes and four shards; ten scripts of `tests/bugs/wire` with four | held |
| Most of the audit, with four shards at every node † | See below. |
| A firewall that admits, or lets out, only listed ports † | bug 2381 |
| Blocks of 1 to 6 MB on clean links † | bug 2380 |

## What looked like a bug

- **The audit's cuts leak under shards.** One test of proofs failed in four of seven runs, because nodes that should have been isolated had compared their versions. The audit knows a sender by its source port,
  and classes 1 to 15 leave from others. With those dropped too, it passed nine times of nine. So its cuts and partitions were weaker in these runs, and it needs a rule that does not go by ports before it is run with shards.
  The other tests that were run passed.
- **Going back.** `cc66ecaa` opens a folder that the new program has written, unless an epoch in it has `slot_ms`. It then calls a segment damaged. Its `recover` kept all blocks, and dropped the epoch.
- **Lateness.** Two further scripts of `tests/bugs/wire` reported late blocks while they shared their cores. Alone, `fast_head_crashes` passed with shards and without. `lanes_overflow_unopened` passed with them,
  and had 8 of 1,160 completions late without. It needs free cores, so that decides nothing. Once, a restarted node's subscriber saw no new block for over 5 s while the cores were full. It caught up, and a second run did not repeat that.

## Not tried

Widening at its true threshold, which three cores do not reach. Sixteen lanes, which need sixteen nodes. IPv6, XFS, a process restored from a snapshot, and distances that make the beat long by itself.
