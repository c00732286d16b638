# Fetching a block, apart from syncing a chain

One round of repair did live repair, catching up, filling in and mending. It borrowed the forks, the deadlines, the proofs, the feed, the trail and the
disk's state, so a node without a ledger could not repair. It also had one pace, and the way to the root went first. A node that was far behind did not get
a live block that its client awaited within 3 s, on five seeds of five. [The page on layers](layers.md) has the other half of the split.

## What each coupling became

| coupling | now |
| --- | --- |
| Live repair and sync were one walk. | `broadcast::fetch` gets one block by id or place. `ledger::sync::plan` lists the blocks that the chain lacks, and finds their parents in the headers that the fetcher has. |
| The round took four inputs about the disk. | None. The ledger wants a block with or without its shreds. |
| `Reason`, `Need`, `Priority` and `Cover` ranked the work. | The fetcher has `Trust` and `Class`, and `Reason` stays in the ledger. |
| The server read forks, wants and proofs. | `broadcast::serve` keeps the budgets, answers from memory, and passes the rest up as `Asked`. The ledger takes a `Ticket` for each read of its own. |
| Following, readiness and repair imported each other. | The facade passes values: how far the feed has got, a peer's tip, a completed block, and what a trusted upstream has `Told`. |
| Following changed who a peer is. | The link has one list of upstreams, which only `Follow` sets. |
| `Protocol` could reach every part. | It has four fields. The parts of `Ledger` and `Follow` are private to their crates. |

The count of enums did not fall: three went, and `Trust`, `Class`, the round's `Pass` and the planner's `Room` came, with two more that wrap queries. One constant went.
The ledger does not call `want` and `cancel` one at a time, as a node without a ledger does. It replaces the whole list before each round, since order matters and nothing can then be left wanted by mistake.

## A pace for live blocks

Half the pace is kept for live blocks, and either class takes what the other leaves. The tests are in `paces.rs`, on links of 20 Mbit/s.

| the live half serves | an awaited block, within 3 s | old blocks in 10 s, beside more live ones than fit | a follower's first root, mean of 16 runs |
| --- | --- | --- | --- |
| nothing | 0 seeds of 5 | 26 to 31 | 2.18 s |
| every live place | not run | not run | 2.55 s |
| **blocks that the client needs, or of which a shred has come** | 5 of 5 | 13 to 17 | 2.18 s |

The second row was the first design (`2e665d8c`), and failed a test of followers. The wrong guess was that asking about an empty slot costs nothing. On a slow link it took half the pace.

A second wrong guess was to call a block bulk whenever the store does, which is once a root is named over it. Newer blocks then overtook the one that had waited longest.
With 50 followers and a tenth of the feeders withholding, the longest wait on the worst of 24 seeds was 3.5 s. With the slot's own liveness deciding, it was 3.05 s. The mean of those longest waits was then 1.99 s, and 2.04 s at `1e09b006`.
So that test, whose limit is 3 s, has no slack on its own seed: it measured 2.96 s after unrelated changes. The late follower seems to be held by what one upstream may serve.

## Catching up is as fast

One of 12 nodes came back on an empty disk, at 15% loss. The figures are simulated seconds until it had the root that the others had at its return.

| chain | seeds | before | after |
| --- | --- | --- | --- |
| 40 blocks of 4 MB, 1 Gbit/s | 6 | 6.15 | 6.17 |
| 250 blocks of 20 kB, 1 Gbit/s | 6 | 1.41 | 1.46 |
| 50 blocks of 500 kB, 50 Mbit/s | 30 | 17.68 | 18.22 |
| the same, until it had a root ten slots later | 30 | 19.05 | 19.17 |

On one seed, the two versions differ by about 1 s either way in the last two rows. The third row's 3% is probably the partly heard live blocks, which now come first: the gap closes once the goal includes them.

Moving the glue into `Ledger` and `Follow` changed nothing. The events and counters of `consensus-slots`, `forks-and-restarts`, `followers-killed`, `long-cut` and `small-ledger`,
scaled down and on one seed each, were the same byte for byte: 180,000 events in all.

## Empty places

A node asked several peers about each overdue place of which it had no shred. With lanes, quiet or dead leaders leave many of those. Now one `AskAnyTail` covers the places of 400 ms, and the
peer answers for any one that it has. After a hit, the node asks about the rest singly. In `quiet-lanes` with 20 nodes and 40 slots, which ends in seconds of empty places,
requests fell from 106,567 to 759. The price is up to 400 ms more before a block that was missed altogether is found. One lane with slots of over 200 ms is unchanged.
Followers, and nodes whose slots follow consensus, still ask about each place.

## Libraries for caches and the log

`lru` holds the store's three caches, a byte stream's memory and the fetcher's headers. It adds one package to the node, where `hashlink` would add three.
The archive's downloads stay as they were, since what they evict depends on which peer waits for it.

The log queue is `tracing-appender`'s, and saves no lines. Its guard prints to standard output if it is dropped while the queue is full, which would hang a node whose two outputs are one blocked pipe.
Dropping it is also the only way to flush, and ends the log. So the guard is kept for ever, and a flush waits for an empty line to pass through.
