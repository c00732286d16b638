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
report with all counters were the same byte for byte for `demo`, `consensus-slots`, `forks-and-restarts` and `followers-killed`, on seeds 1 to 3.
