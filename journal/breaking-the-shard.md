# An attempt to break the shard

**It found no fault in [the shard](shards.md).** It found one false alarm of the simulator, [bug 2230](bugs/2230-the-script-roots-a-block-before-its-ancestor-is-signed.md), which is open.
The reader had not written the code. No test was added, and nothing was timed.

## Reading it against `cc66ecaa`

| suspicion | why it does not hold |
| --- | --- |
| `may_admit` lets in what the core would refuse | Each condition of `check_new_set` and `ration_gaps` has a counterpart that is as strict. `fresh_from` only rises, so a block that is lost or voided only sends more sets to the core. |
| a second version enters, or its proof is lost | `has_rival` sends it to the core. A conflict with a header that was only shown is found by `Unknown`, before the signature is checked. |
| a packet meets an old view of maps, seats or bans | The view is compared before each order, and orders are obeyed at the start of a turn and after each report. Each change of feeders or leaves sets `has_changed`. |
| the router is chosen once, but an epoch changes it | `uses_stripes` depends only on the settings and the number of lanes. |
| a set that the disk hands back is made whole by an old report | `Reopen` is obeyed before the next packet or job, and a job's result counts only for a set that is being rebuilt. |
| a report runs the shard again, and panics | No handler of a report reaches `run_shard`, `shard` or `advance_to`. **Only that `expect` guards this,** so a new handler of a message that calls one would let a peer stop the node. |
| state is never freed | Each slot that leaves the table has a `Forget`, and both owners of an `InOrder` sweep it. |

Four things differ from the old code. Each is bounded, and none was measured.

- A request for a short set has its shreds collected (`Lend`) before the asker's budget is checked. A peer that is over its budget now costs up to one set's worth of reference counts for each request.
- A forged header that conflicts with a shown one is checked twice, since the result of `Unknown` is ignored. The sender's later sets then go to the core.
- An answer that nobody asked for is parked while a job checks its set's header. It used to be dropped at once.
- A seat in an epoch that is not near the running one is made or renewed by a set's first shred, unless that came by repair. Each relayed shred used to do that.

## Runs

Every run had a fresh seed, 6% loss, 2% duplicates, 1% corruption and 15 ms of jitter, except the random ones. The machine's load was about 100 on 32 cores.
In most runs too many nodes were faulty for timeliness to be judged, so they show the other four promises.

| runs | what they had | result |
| --- | --- | --- |
| 14 on 12 or 16 processes | maps, the default map, stripes with and without carriers, four lanes, blocks of 1 kB to 8 MB; all five ways to equivocate, bad coding, garblers, floods, replays, full disks, pauses, and restarts on kept, old and empty disks | no promise broken |
| 4 on 16 processes, half of them `cc66ecaa` | the cheats and the faults of disks by maps, and the cheats and the lanes by stripes | no promise broken |
| 2 on 12 processes | four lanes, of which one is badly coded and one truncated, and a garbler | no promise broken; see below |
| 11 simulated, 16 to 24 nodes | two changes of epoch with a usurper and late epochs; followers; slots that follow consensus; lanes | no promise broken |
| 2 simulated, 12 nodes | eight lanes at 128 MB/s with an equivocator, bad coding, a garbler, a flood and a full disk; 43,000 jobs and over 700 bad signatures in each | no promise broken |
| `kestrel sim --explore 40 --seed 880700` | random | 39 passed, and one is bug 2230 |

Seven of the first row, two of the second and the eleven simulated ones ran on a slightly earlier build, which already had the shard.

| peak memory of a node, in MB | 100 slots | 600 slots | growth |
| --- | --- | --- | --- |
| with the shard, a debug build | 45.0 | 51.5 | 6.6 |
| `cc66ecaa` | 36.5 | 43.8 | 7.3 |

That is one run of each, and a minute shows only a fast leak.

**A wrong lead.** With blocks of 8 MB by stripes, 23 of 26 pairs needed repair. On the same seed, run alternately, `cc66ecaa` had 17 and 17, and the shard 26 and 8. That scatter shows no difference.

## Not tried

- Epochs, followers and slots that follow consensus on real processes, since `kestrel cluster` has none of them.
- Changes of keys, and transports without a ledger. Those paths were only read.
- Jobs on real processes, where they were not counted, and the load was probably too low for any.
