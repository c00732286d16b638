# The trials, and the last check of the promises

**The problem.** The audit had no lanes, transports or votes, and never tore a write. The scripts that had tried those were outside the
repository, so nobody else could run them. The list of promises had grown to 118, and the breakages had not run since the code was split into layers.
The author of this check wrote none of the product. [The list](promises.md#the-checks-of-each-promise) now has 32 entries. Most were merged, and those that were only figures of speed went.

## How to check lanes

| option | why, or why not |
| --- | --- |
| Split the record by lane, and apply the audit's rules to each part. | Not built. Those rules take every node to have a ledger and to replay from slot 0 after each restart, which is too slow for hundreds of kills. |
| **Keep the audit's processes, network and record, with a client and 17 rules for lanes.** | It is a second checker to keep, but one record covers full nodes, transports, followers and spares. |

A killed process loses no unsynced write. So a preloaded library notes the old bytes of each write until its sync, and the trial puts random sectors of them back.

The new rules can fail. Five breakages were run against them (`ready-untold`, `never-prunes`, `prunes-ancestor`, `equivocation-swallowed` and `never-missing`), and each broke the rule that it should.

## What was found

No trial showed a wrong answer or a loss of data.

| | finding | state |
| --- | --- | --- |
| 650 | Of two signers that first started at once on one key file, one exited with "File exists", so a later takeover failed. | fixed |
| 651 | Each read from a folder archive syncs the file and four directories. With syncs of 4 ms, `GetBlocks` gave 30 small blocks a second, against about 900 from the local disk. | open |
| 652 | On a machine that other work saturates, 8 nodes with 4 lanes at 20 MB/s can fall behind for minutes. Leaders still accepted about three blocks in four, of which nodes completed about a fifth. A wiped node did not catch up in 60 s. | open |
| | No test noticed `proofs-unchecked`. Since the split, the broadcast checks the proofs of fresh slots and the ledger those of old ones, and every test forged a fresh one. | a test and a 40th patch were added |
| | A transport took 66 to 87 MB beyond `memory_bytes` at only 20 MB/s, where its guide allowed 50. | the guide allows more |
| | Under `current-for-ever`, the tests that wait for currency to end hang instead of failing. | the patch names one that fails |

## The last run

`just trials` ran once on a release build of `3eb423ad`, on 32 cores that it shared with builds and tests, at a load of 50 to 130 when sampled.
**30 of the 33 trials passed.** The records have 1.9 million entries, and the trials of power cuts killed nodes 2,593 times.

| failed | why | then |
| --- | --- | --- |
| `moves` and `failovers`, both on `large_lanes` | 652 | One more run of each, begun on a mostly idle machine, passed with every pair on time. That points to a lack of processor time. |
| `power_cuts`, with 3 lanes and an archive | One read of an archived block gave `UNAVAILABLE` while the trial made syncs fail. The API allows that, and the block was read whole at the end. | The rule now excuses that case, and the same record passes. |

Times were not asserted. In 26 of the 30 that passed, at least 99% of the pairs came within 1 s without repair, and none took over 3 s. These are the others:

| trial | within 1 s | pairs over 3 s |
| --- | --- | --- |
| `handovers` on `large_lanes` | 38% | 2,487 |
| `by_mistake` on `large_lanes` | 93% | 157 |
| `outages` on `large` | 98% | 0 |
| `outages` on `sixteen_lanes` | 99.8% | 51, all at a node that was killed while the client was 3 s behind its events |

A validator that had moved got a block within 2.2 s. A spare that had taken over got one within 0.5 s, but for up to 3.9 s in that run of `handovers`.
A transport took up to 174 MB beyond `memory_bytes` in the first three of these, where its guide allows 132, and under 100 MB in the rest.

All 40 breakages failed their named Rust tests at `e9f8c765`, and the control passed. The audit was run against only seven of them, and the simulator against none.

## What failed earlier, and wrong guesses

The first runs, of `b8c68b76`, shared 32 cores with a load of 300 to 600. Ten of the 14 trials of outages and disks passed, and two of the four of power cuts. The safety rules held in all 18.

- **Two trials of 16 lanes stopped growing** because the Python client fell up to 90 s behind its events, and built only forks. It now skips slots while it is 3 s behind, and reports how many.
- **Two trials at 20 MB/s stalled** with a client that kept up. The nodes were short of processor time: with lanes, leaders accepted 519 blocks, of which a node completed under 100. Both passed unchanged when given the cores.
- **One trial of power cuts could not read 2,545 archived blocks in 60 s.** I blamed the load, but the rate was the same without it. That is 651. The slow syncs now end with the faults, before the final read.
- **In another, nodes were killed faster than they could catch up,** ended up to 3,700 slots behind, and took about 105 s where 60 are allowed. The trial is unchanged.

## Fuzzing

Two targets are new: `stored` and `migration`. `protocol` stopped at bug 320 within minutes, so it was run with `-fork=1 -ignore_crashes=1`.
At `0402c6d0`, it and `following` then gave 18 more failures. "I2: a forgery" looked like a broken promise, but all 18 came from a judge that asked for more than the requirements.

| the judge objected to | why that is allowed | the judge now |
| --- | --- | --- |
| a stored set of another key, or of an overlong block | The client had fetched its id, in a slot beyond the known epochs (I2). | allows exactly that |
| a proof in the honest node's slot | It was against another key, whose block the client had rooted there. | forbids any proof against the node's key |
| a deadline that one tick did not move | The next tick moved it, in all three cases. | allows one more tick |

At `3eb423ad` each of the 11 targets ran for 10 minutes, in which it got 5 to 7 minutes of processor time. That made 7,000 to 47,000 inputs for the five that run a node or a store, and 4 to 78 million for the parsers.
One input of `protocol` failed, with "voided a leader's block". It has blocks over the limit and then a late epoch, which must void those, and it passes once they are shortened. So the judge seems wrong again. It has not been mended.

## Tests that others replaced

These were checked by reading.

| test | verdict |
| --- | --- |
| the explorer's excuses `endless_waits` and `can_resume` | They are narrow, and follow the .proto. |
| its excuse in `Subscriber::resume` | It matches the node, but the limit of 2,048 events also holds with one lane, and only the guide to lanes said so. |
| the history test's limit | The old one asked for a limit that is not promised. The new one is as strict. |
| `hostile_followers_do_not_make_the_validators_wait_longer` | The old one depended on its seed. The mean of ten is as strict, but single seeds range from 0.85 to 1.73 against a limit of 1.1. |
| `localhost` as a bad listener, and `--keep` with lanes as a refusal | Both are now valid input. |
| the explorer's `disk_trouble`, which now says that it shares its leader's key | Its fault and its assertions are the same. |
| [the audit's races](races-in-the-audit.md) | Most are as strict. Three are weaker, though the old ones asked for more than is promised: `do_not_connect` sends no burst, `smaller_than_the_chain` has no speed bound on its set-up, and `at_every_height` measures memory after a longer warm-up. |
| [the Rust tests' races](races-in-the-rust-tests.md) | Their assertions are as strict, and `filling_in_waits` is stricter. A guide has more time, but none is promised. |
| the tests of bugs 351 and 590 | **Both passing forms are weaker,** and the old ones were right to fail. Each strict form is now a marked test of an open bug. 351's "seven of ten" has no slack, since only 13 of 20 seeds hold. |

## What each trial does

| `just trials -k` | what is done under load |
| --- | --- |
| `outages` | Full nodes and transports are killed, paused and cut off. A leader dies in mid-block, and then all nodes die at once. |
| `lost_disks` | At 15% loss a leader equivocates, and nodes return on old and empty disks or join late. |
| `power_cuts` | Three nodes are killed about 650 times in each of four runs, also while they start. Syncs fail, and unsynced sectors are lost at random. |
| `operations` | Validators move, spares take over while both hosts' engines go on publishing, and configs are reloaded. |
| `tides` | Bursts of load make nodes take several shards and give them back, and faults fall on both moments. |

The first two run on seven clusters of 6 to 16 validators, with 1, 4 or 16 lanes, both schedules, and blocks of 0 bytes to 8 MB.
`--seeds N` runs each N times. With too few cores the nodes are overloaded, and a trial fails because its ledger stops growing.
