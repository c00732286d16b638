# Bug 847: the documents contradicted each other (partly open)

- **Found by** an independent review of the promises, and a test of the library.
- **Seen:** Sixteen pairs of statements disagreed. One upgrade step for Rust did not compile, and two were missing.
- **Cause:** The guides, the proto and the Rust comments repeat facts, and changes reached only some of them.
- **Test:** None, since only words were wrong. The new upgrade steps were read against the code, and not compiled.

## Fixed

| subject | what is said now |
| --- | --- |
| The floor | A recovery keeps it, since the fix of bug 705. |
| What stays local | The root and later blocks are the last to move. |
| Followers and promise 3 | The promise covers validators. The checker still holds followers to 3 s. |
| Path probes | A round has eight peers in turn, and up to eight whose paths were narrow. |
| `kestrel.v1` | The rule stands, and the guide to releasing says that `f09f8360` broke it. |
| Upgrade steps | `full()` gives an `Option`. `Migration` and `ValidatorFile::last_slot` are named. |

## Open

| where | what is wrong |
| --- | --- |
| `Cargo.toml` | Two releases with different formats are both 0.1.0. The guide to stability only admits it. |
| The proto's `disk_fault`, and `deploy/alerts.yml` | They say that no block completes. Final ones do, from the reserve. |
| The proto's `Publish` | It lacks D5's exception for a node that has lacked only a named root. |
| The proto's `lost_epochs` | It speaks of an epoch's file, and there are none. |
| The proto's `AddEpoch` | It is refused for any rooted block, while I8 checks the first and the latest 4,096. |
| The proto's `OpenSlot`, and `Transport::open_slot` | They do not spare the blocks that a named root covers. |
| The proto's `missing` | It gives 1.8 s, where T1 gives 2.2. |
| The proto's `NOT_READY_OTHER_SETTINGS` | It lacks `lanes`, `slots_per_leader` and `stripes`. |
| The proto's `BlockRef` | With lanes an id ends in the place, and not the slot. |
| `Transport::subscribe` | It speaks of voided proofs, and none is ever voided. |
| Promise 2 in the README | It has four limits, while D7 and the transport's guide add two. Listing those would weaken the promise. |
| `examples/simplex` | It names no root at a start, and none with `last`. |
