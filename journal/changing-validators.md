# Validator sets that change often

## Forgetting epochs

**The problem.** Many ledgers change their voting power at every height. Each epoch of 150 members kept 26 kB of memory and a file for
good, each new key kept an index in every table, and the list of epochs was rewritten whole for each one.

| option | why not |
| --- | --- |
| Keep each epoch as a difference from the last. | It still grows, as does the time to start. |
| Keep old epochs on disk only, and read them when needed. | The folder still grows, and a peer's old proof would cause a read before it could be refused. |
| Keep an epoch for as long as any of its leavers is heard. | At 100 heights a second that is 6,000 epochs. A leaver needs only its index and its address, so those are kept instead. |

**The choice.** A node keeps its root's epoch, the later ones, the 64 before, and any with a live slot (D9). Old blocks need no epoch,
since ids cover them. The price is that a proof of a forgotten slot is not adopted.

The store notes where the kept epochs begin before it removes any file. Without that note the validator file's epoch would seem to
govern all the forgotten slots after a restart, and would void their proofs. If damage takes the note, the root and the same rule give it again.

**Reusing indices.** A generation number in every index would have made each lookup on the packet path fallible. Instead a released index
rests for a slot and 3 s, and until the store has answered its queries. Only then is everything that the node keeps by it wiped.

**Measured** by [`many_epochs.rs`](../crates/explorer/tests/explorer/many_epochs.rs): one whole node on a disk in memory, 150 members, and at each
height of 200 ms a block, new stakes for all, and three new keys.

    EPOCHS=100000 cargo test -p kestrel-explorer --test many_epochs -- --nocapture

| at `ed08196` | after 25,000 epochs | after 100,000 |
| --- | --- | --- |
| the node's heap | 12.10 MB | 12.29 MB |
| the epochs' files | 2.76 MB | 2.76 MB |
| allocated to add an epoch | 1.05 MB | 1.05 MB |
| read from the disk to start | 3.34 MB | 3.33 MB |
| time to add an epoch, and to start | 2.4 ms, 77 ms | 3.9 ms, 169 ms |

At 26 kB each, 100,000 epochs would have kept 2.6 GB. The heap grew by 2.5 bytes for each epoch between the two. The times are single
samples on a busy machine, which is why the test asserts the bytes instead.

Epochs that are given ahead of the root are all kept, and each makes the next dearer to add. A newcomer to such a ledger should
therefore start from a recent block, or give each epoch as its replay reaches it.

**Not solved.** A member's report is for one epoch, and a leader uses only those for its slot's. If the epoch changes faster than the
members are probed, a leader has few reports, and so little from which to make zones or demote relays. That was not measured.

## Half of the validators change at the last moment

**The problem.** Under a Tendermint engine, such a change once halted a chain for over 40 s. No block can be finalized until a newcomer has
the last one, and until it has the new epoch, it asks the validators of the old one. Half of those have left, and either are down or
have never heard of it.

The protocol's [`handover.rs`](../crates/protocol/tests/protocol/handover.rs) has 4 or 8 validators and 20 earlier blocks. The engines come to
the change over 0 to 1.5 s, in either order, and the newcomers have empty disks. The cost is the time that 20 heights take beyond the usual
and beyond that spread, as the median and the worst of 20 cases. [The command's test](../crates/cli/tests/node/handover.rs) has real processes,
one newcomer that starts from the last block and one that replays. Its cost includes starting them, and the second's 0.3 s of delay.

| the newcomers | network | before | after |
| --- | --- | --- | --- |
| start from the last block | 45 ms round trips, 15% loss | 0.9 s, 1.4 s | 0.3 s, 0.7 s |
| name it as the root, and fetch all | the same | 1.3 s, 2.2 s | 0.4 s, 0.8 s |
| replay one height at a time | 2.5 ms round trips | 6.3 s, 8.6 s | 0.4 s, 0.8 s |
| real processes, on a busy machine | loopback | 4.5 to 6.5 s in 5 runs | 0.5 to 0.9 s in 10 runs |

Over six seeds the worst case of the first three rows was 1.2 s. A replay had cost 0.3 s for each height, so 130 heights would account for the 40 s.
Three formulas were wrong:

- Repair drew its peers at random until it knew 16, which in a small cluster is for ever, so half of its requests went to leavers. It now needs to know
  half of the validators, if that is fewer. That alone brought the real processes to between 2.1 and 3.7 s.
- A newcomer waited a repair delay for the trees of slots in whose epoch it was no member. It no longer waits with a block that its client has named.
  With that they took 0.8 to 1.8 s, but the replay in virtual time still reached 2.4 s.
- A peer that had never answered was given 290 ms, even on loopback. It is now taken to be at most twice as far as the farthest that has.

**What remains** is the syncing itself. A replay takes two round trips for each height, and peers do not hear a newcomer before an epoch lists
it. So a newcomer to a long chain should start from a recent block, or run as a follower first.

## The largest block, and settings that differ

An epoch without `max_block_bytes` has the validator file's value. If it inherited one, a node that joins late or has forgotten the epoch
before could not know it. What all slots share, such as the room that the archiver keeps free, is sized by the largest value in the kept epochs.

The digests in a tip cover only what shapes the coding and the trees (D10). The digest by which the store recognizes a lost epoch would not do: it
covers the order of the entries, the addresses and the last slot, in which honest nodes may differ. A node polls too few peers to hear a third
of a large cluster's stake, so it also gives in if no peer has agreed for 15 s. Without that wait at its start, the first peer that it polled could make it
unready.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **D9.** A node keeps the epoch of its durable root, all later ones, the 64 before it, and any that has a live slot. It *forgets* older ones, but still serves
  their blocks and proofs. Adding a forgotten epoch, or opening a forgotten slot that its lane has reached, succeeds and changes nothing.
  - If slots follow consensus, it also keeps the epochs from the root of each lane that lags, or at a transport from the lane's latest opening. Those are at most 4,096,
    with 131,072 members in all. An opening in a lane that lags by more fails, and names the slot to go on from.
  - A validator that has left is heard for 60 s more, and for 60 s after a lane that lags has opened a slot from before it left.
    A process whose lowest opening is over 16 slots after that takes the 60 s to be over.
