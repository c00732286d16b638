# 200. A node that caught up from a slow S3 went slower than the chain

## How it showed

An independent tester of the clients and connectors found it on real processes, at `d1fd3b9`. The peers' old blocks were in a healthy S3 that took 30 to 200 ms
for each call. A follower got 3 of 50 blocks of 4 MB in 124 s. With the chain running and blocks of 300 kB, it went from 60 behind to 228 behind in two minutes.

## Cause

One thread made all of a node's calls for its peers, one after another: at 200 ms, 5 MiB a second. Queries that found its queue full were refused, even if their
bytes were in memory. The asker then spread its requests over up to 64 blocks, so the cache of 16 runs was no use, and each run was downloaded 6 to 14 times.

## Fix

It is all at the serving node. Each query plans a few downloads in the order in which a peer goes (`store/src/read/ahead.rs`), and twelve threads make them.
A query whose headers or set are in memory is answered at once, and takes no place in the queue. The cache has 32 MiB, and two threads never download the same entry at once.
Nothing that is younger than 0.6 s is pushed out by reading ahead, which bounds its rate. Members come before guests.

On real processes the 50 blocks now take 5 s, with each range downloaded once. At 200 ms, 100 blocks of 8 MB took 18 s, which is 2.2 times the chain's rate.
The follower of the running chain catches up in 14 s.

## Tests

- `a_node_outruns_a_chain_of_full_blocks_that_its_only_peer_reads_from_a_slow_archive` and `a_node_outruns_a_chain_of_small_blocks_that_its_peers_read_from_a_slow_archive`
  ask for 1.5 times the chain's rate, in virtual time. With the planning of downloads switched off, their cases go at 0 and 0.76 times that rate.
- `what_peers_can_have_downloaded_ahead_is_bounded_for_each_query_and_in_time`

The test of bug 58 hung about once in a hundred runs on a busy machine. The node's broadcast overflowed the socket of the member that the test plays, with
hundreds of drops in most runs, so the one answer could be lost. The test now lets the broadcast pass before it asks. Its requests and its check are the same.

## Cost

- Twelve threads and connections, and 16 MiB more of cache. In the run with 8 MB blocks the serving node peaked at 111 MB, against 95 MB before the follower came.
- Peers can have about 56 MB/s downloaded besides the one connection that they could keep busy. Each of a few peers downloads all of the blocks, though it serves only its share.
- A member that keeps asking for archived blocks leaves that node's guests at the old speed.
- Reads of the same block's headers wait for each other, so a call that hangs holds up the others.

Repair is still served at a quarter of the link. So one peer with 1 Gbit/s barely outruns a chain of full blocks, with an archive or without.

## Failed tries

- Serving only sets from memory, and not headers, stalled after about 65 full blocks. The asker then needs headers again, and those queries were refused behind stale ones.
- Two changes to the asker were tried for that stall: a limit on how far it looks past refused sets, and keeping headers that come again for longer. Once headers
  were served from memory, neither made a difference, and the first cost 4 to 10% on distant, lossy links. Both were taken out.

## Review

An independent tester found that the original case takes 6 s, that the bytes are right under faults of S3, and that new blocks and SIGTERM are prompt while S3 hangs.
The node peaked at 116 MB with blocks of 4 MB, and the changed tests are as strict as before. The tester also found
[bug 225](225-followers-that-caught-up-at-once-stood-still.md): two followers that catch up at once both stand still.
