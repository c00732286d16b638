# The layout of the protocol crate

**The problem.** `crates/protocol/src` was over 30 flat files, and only a table in `lib.rs` said which belonged
together. About half of them took one `Context` with 14 open fields, so any part could change the time, the cluster
or the queued packets, and some did: the relay edited packets that were already queued. Imports went through
`lib.rs`, which hid a cycle between `auth` and `compute`.

## What changed

- Each stage has a folder, and a folder imports only from those above it in the table in `lib.rs`.
- `Context` became `Env`, which the parts only read, and `Outputs`, whose queues are private. A signature now shows
  whether a function can send or write. The signing key went to the leader, the relay maps to the relay, and the
  budget for forged signatures became `SignatureBudget`.
- The timers are listed once, in `protocol/timers.rs`. Before, `tick` and `next_deadline` each named them all.
- A packet ends in `Result<Accepted, DropReason>`, and a `Nonce` is no longer a `Time`.

`Outputs::send` takes the `Env`, because it charges the link at the current time and rate. The other choice was a
copy of the time, the rate and the wall clock's offset inside `Outputs`. That makes calls shorter, but gives three
values two owners.

`Protocol` later grew to 29 fields. `Ingest` now owns the packets that wait, the vetting and the assembly, and
`Feedback` owns everything that a node measures. What is left of admission in `protocol/on_packet.rs` needs repair,
the forks or the proofs, which `ingest` may not import.

`Parked` and `Unopened` both keep packets that came too early, and were left as two types. They share only a count
for each sender, and differ in everything else:

| | `Parked` | `Unopened` |
| --- | --- | --- |
| found by | the header or map awaited, on every new set | a scan, when the client opens a slot |
| kept for | one second | as long as it takes |
| when full | refuses a sender that is over its share | drops the oldest packet of the heaviest sender |
| also | asks for missing maps, and drops copies | lends out copies of covered sets |

One type would need both indexes and a flag for each row, and a flood of unopened slots could then push out the
running slot's packets.

## Nothing else changed

`kestrel sim --events` was recorded before and after the move into folders, with each scenario's own seed:

| scenario | options | lines | lines that differ |
| --- | --- | --- | --- |
| `demo` | | 1,186 | the first |
| `forks-and-restarts` | `--block-size 300kB` | 14,990 | the first |
| `ordeal` | `--block-size 50kB --set network.external=false` | 161,109 | the first |

The first line lists the settings, and its only difference is that `views` is now called `relay_maps`. That key is
also the only change in `docs/vectors.json`. The records were compared again after the named constants, the
assertions and the split of `repair/walk.rs`, and were identical.

## Tests

`testkit` holds the one model of the store, the one disk in memory, and the test of the store's contract. There used to be two
models, two file systems in memory and four ways to fill a disk, and three crates included the contract by path. The simulator and
`testnet` link the kit, so it is published with them. A Cargo feature of the protocol was the other choice, but
`cargo build` and `cargo test` would then build different versions of the protocol and of every crate above it.

With the shared model, 25 slots of `two-thousand` gave the same record, byte for byte, as with the simulator's own, in the same time and 4% less memory.

The tests' disk had to be corrected in four ways to pass: it ignored `Discard`, kept unclaimed sets after `Void`,
rooted blocks that it did not hold, and kept a repeated epoch twice. The other two stores passed as they were.
