# Dividing the protocol into layers

`kestrel-protocol` was one crate. Its `lib.rs` said that imports ran one way, but 15 did not, and nothing checked. Admitting a shred
consulted repair, forks, evidence and following, so nobody could have the broadcast without a disk and a chain.

## Moving the files

The first step made the crates `link` and `broadcast`, and cut only what Cargo would not build.

| coupling | cut |
| --- | --- |
| `Outputs` held packets, actions and the record of relays. | Packets stay in `link`. The record went to `broadcast`, and actions to `protocol`. |
| `Compute` laid out trees. | `TreeCompute` extends it in `broadcast`. |
| Assembly issued writes and events. | It returns whole blocks, available sets and abandoned slots. |
| The leader wrote its slot to disk. | It waits for a permit, and leaves notices. |
| Acknowledgements and the ancestor wave read the forks. | Each is lent a closure. |
| The cluster named the store's `BlockInfo`. | That type moved to `shred`. |

The simulator shows that this changed nothing. Commit `1e09b006` and the moved code each ran
`kestrel sim --scenario FILE --seed N --block-size 300kB --counters --events OUT`. The record of every call and event, with its time, and the
report with all counters were the same byte for byte for `demo`, `consensus-slots`, `forks-and-restarts` and `followers-killed`, on seeds 1 to 3, and for
`ordeal`, `withholding`, `long-cut` and `small-ledger` on seed 1.

## The `Broadcast` type

The second step (`d514a7fe`) moved the packet path, leading, their timers and the proofs of recent slots. The ledger now hears of a set
after the batch of datagrams, and not in the middle of it, and its timers run in another order. So this step was not compared by traces.
The protocol's tests passed unchanged, but for one that had failed before it.

| question | chosen | instead of, and why not |
| --- | --- | --- |
| How does the broadcast learn what is stored? | The ledger pushes `have`, `lose` and `forget_below` into a small table. | A trait that the ledger implements. That is a call upwards, and would keep both layers on one thread. |
| Who says that a block is whole? | `Whole` follows the last `Set` in the same queue, and the taker claims that one block. | Asking assembly after each `Set`. One batch can rebuild two sets, and the block would be written before the second. |
| Who adopts a proof? | The broadcast, if the slot is recent, above the floor and no gap, and its leader is known. Those need no ration. The rest goes up as `Stray`. | Giving whole packets to one layer or the other by their slot. Both would have had to pair halves and show versions. |
| Who judges a guest's packet? | It goes up unread, and `follow` offers it back. | A list of each guest's rights in `link`, which `follow` would have had to keep current. |
| What does a transport's limit bound? | Whole blocks only. | All sets. Under a small limit, blocks of several lanes could evict each other's sets for ever. |

The alternatives were judged by reading, and not built. The cost of the queue of outputs was not measured.

Four things changed for a full node.

- A packet with an old proof counts as evidence even if the ledger then refuses the proof. A forgery is still charged to its sender.
- A slot that leaves memory unfinished is compared at once, and not at the next sweep.
- After a large step back of the clock, any held block shows that the cluster has reached a slot. It had to be a connected one.
- A missing or higher signing floor is reported before a full queue of writes, and not after it.

One wrong guess was that a held block may close its slot to all others, as it did in the ledger. The ledger voids a block of the wrong signer, and a transport does not.
So a block that was fetched before its slot was opened kept the leader's out (`a_fetched_block_of_another_key_does_not_keep_the_leaders_out`).

## Showing many blocks

Each completed block was shown to four peers in messages of its own. On `sixteen-lanes` at full size that was 1,192 of 2,400 control packets a second.
A cap on the rate would have let two versions go unproved if one node each was given them. Instead a message takes the headers of up to seven blocks, and waits at most 100 ms for them.
Every header is still sent to four peers. With 40 nodes and 40 slots of that scenario, a node now sends 190 such packets a second.

## Tests

`formats`, twelve tests of `trees` (now `duty`) and the test of `LedSlots` moved to the broadcast with their names and bodies. No test was removed or rewritten.
About twenty files that test only waves, partners and addresses are still in `protocol`. Their network is built on the full node, and
without its polls they would run on other random streams. Moving them needs one network for both kinds of node.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them. Unless a path names its crate, it starts at `broadcast/src`.

| the broadcast gives out | the ledger then | and tells the broadcast |
| --- | --- | --- |
| `Set`, and `Whole` after a block's last | writes them | `claim` when it takes the block, and `have` once that is on disk |
| `MaySign`, before this node signs a slot | records the slot | `permit` |
| `Asked`, for a peer's request that memory cannot answer | has the store read the set | the reply |
| `Conflict`, a proof that it has checked and pushed to peers | stores the proof | |
| `Stray`, for evidence that memory cannot settle | compares it with the store | `have_proof`, if that makes a proof |

The ledger also says which blocks it wants by id, and calls `forget_below` as the root moves.

A wave takes these steps:

| step | where |
| --- | --- |
| A coming leader probes the members. | `feedback/probing.rs` |
| It chooses the zones, the heads and the number of shreds. | `leader/routing/` |
| It codes the sets, has them signed, and sends the first wave. | `leader/publication.rs`, `leader/send/first_wave.rs` |
| Members tell their partners what they lack, and are pushed that. | `partners/statuses.rs`, `pushes.rs` |
| The leader sends more of what its echo lacks. | `partners/echo.rs`, `leader/send/laps.rs` |
| Each node measures what it carries, and leaders keep to the median grant. | `link/src/law`, `leader/shares.rs`, `admission.rs` |
| Each member judges the first wave, for its next report. | `feedback/outcome.rs`, `suspects.rs` |

A root takes these:

| step | where |
| --- | --- |
| The client names a block. The node is not ready until it has that block and its ancestors. | `ledger/src/ledger/on_root.rs`, `ledger/src/readiness/mod.rs` |
| If blocks are lacking, their headers are traced backwards. | `ledger/src/chain/trail.rs`, `ledger/src/sync/plan.rs`, `broadcast/src/fetch/stretches.rs` |
| The oldest of them are fetched, as fast as the store takes them. | `broadcast/src/fetch`, `ledger/src/chain/bulk_queue.rs` |
| Each connected stretch is written as the root, and only then are the losing forks pruned. | `ledger/src/chain/finality`, `pruning.rs` |

| what | where |
| --- | --- |
| An epoch gives each new key an index, by which every table is kept. | `link/src/cluster/epoch.rs`, `directory.rs` |
| Two validators agree on the key for their packets' MACs. | `link/src/cluster/auth.rs` |
| An epoch or an opening says who leads, and voids the blocks of others. | `ledger/src/ledger/on_leaders.rs` |
| A leader has its slots booked, and books those of others. | `broadcast/src/booking`, `node/src/keeper_file.rs` |
| A validator announces a new address. | `link/src/moves` |
| A hot spare takes over, or a node finds its key in use twice. | `node/src/takeover/tenure.rs`, `node/src/driver/key_watch.rs` |
| A follower greets its upstreams, and chooses a feed. | `follow/src/upstreams.rs` |
| An upstream admits it, and pushes it each set. | `follow/src/admission.rs`, `leases.rs`, `feed.rs` |
