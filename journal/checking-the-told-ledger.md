# Checking the ledger that is told

This is an independent check of [format and floor](format-and-floor.md), [ready and current](ready-and-current.md), [trusted upstreams](trusted-upstreams.md), [epochs' ends](epoch-ends.md),
[confirmed leaders](confirmed-leaders.md), [logged headers](witnesses.md) and [one chain of roots](one-chain-of-roots.md). It looked for the old faults and for their opposites, and then read the tests that those designs changed.

## Real processes

Ten nodes of `kestrel init` ran with default settings, blocks of 0 to 8 MB, and a new epoch every 30 slots, each first given with half its length. Every call and answer was recorded.
The faults came one at a time: a kill, a stop, a kill of all nodes, a pause, a cut, a wiped disk, a backup, a stepped clock, a late epoch, a halt of 7 s, 200 wrong roots, and a second process with a leader's key.
On the clock there was also a wiped disk with the clock set back to a slot that the node had signed. The machine had three to four times as much work as cores.

| schedule | loss | build | blocks | reads | answers of `current` | result |
| --- | --- | --- | --- | --- | --- | --- |
| clock | 5% | before the fixes below | 385 | 12,387 | 7,682 | held |
| consensus | 5% | before | 499 | 14,587 | 6,750 | held |
| clock | 15% | with the third rule for replays, below | 437 | 16,336 | 7,456 | 4 of 3,459 completions took 1.02 to 1.25 s, in two neighbouring slots. That was not traced. The rest held. |
| consensus | 15% | the same | 477 | 14,201 | 7,048 | held |
| clock | 15% | with the fourth | 365 | 11,315 | 6,323 | One block of 8 MB took 1.04 to 1.44 s at six nodes, of 2,876 completions. That was not traced. The rest held. |
| consensus | 15% | the same | 328 | 9,606 | 5,537 | Sound nodes stopped being current for 0.4 s. |
| consensus, the same seed | 15% | with the fifth | 351 | 10,128 | 6,153 | held |

No node was ready untold or below a named root, or current while 5 s behind. But for that one lapse, no sound node stopped being current. Each faulty one was current again within 9 s. Only the doubled keys signed twice,
every node reported and kept those proofs, and each named the true leader. No right root was refused. On the clock, the checker also flagged two right answers: `NoEpoch` once the driver
had stopped giving epochs, and the refusal of roots by a node whose clock was an hour back. Two earlier runs had no epochs, by a mistake in the driver.

After each restart the node was asked to sign its last slot again, before and after its floor, and always refused. Most refusals had another reason than the floor, such as a root that had passed the slot.
The floor decided once or twice in a run.

Three more trials held:

- A running network of `8f3efd57` was stopped and upgraded by the documented steps, once with a fixed set and once with an endless epoch. Both were on the clock. Every block read back, and the nodes led again.
- Two tiers of followers with trusted upstreams went through a stalled engine, a pause, a cut, wipes of each tier and of the validator, and a slow clock, on both schedules. None of 4,427 answers was current while 5 s behind, and both tiers recovered within 5.3 s.
- An operator followed each refusal's advice after an ended epoch, a restart, a mistyped root, a changed validator file and a wipe.

## What was found

**360. A node of `init` whose first start came late was ready at genesis.** A time limit would have been the launch window again. But a note that has been copied is void, so all the nodes with one share a disk,
and they can share a file. `validators.toml.launch` now says that none has had a root, and the first to have one removes it. It stays true by mistake only for the moment until then, or if blocks become final only at nodes with another validator file.

**361. Under consensus, a node was current while its engine replayed old decisions.** That is the documented way to sync, so a newcomer would pass `/readyz` for hours. A root is now dated by its slot's broadcast,
as on the clock it is by its slot's start. The trial replays 25 s of a growing chain.

| a root is as old as | the node was down | only the engine was down | opposite fault |
| --- | --- | --- | --- |
| its naming | current in 57 of 66 answers, up to 26 s behind | not run | |
| its completion without repair | 0 of 71 | 10 of 65, since shreds wait for their openings | |
| that, or the arrival of the shreds that waited | not run | 0 of 66 | Seed 936000105 of `sim --explore`: after a halt, nodes that had to repair an equivocated root were not current. |
| the first true shred of its slot that came unasked | 0 of 69 | 0 of 65 | A paused leader failed three views, and finality was two blocks behind. The root's broadcast was then 5.1 s old at every node. |
| **that, or the same of the tip's slot if that is later** | 0 of 70 | 0 of 66 | None in 60 simulated scenarios, which include that seed, or in one run on real processes. |

This changes a promise. A node that heard nothing of a root's slot or of its tip's cannot tell it from a replay, and is current only with the next block. A client that knows a root to be the latest says so with `last`, which also serves a follower without a feed.
The simulator's checker makes no exception for that, so it would report a block that is wholly withheld from a node just after a halt. A hostile peer that resends old shreds can still make a replaying node look current (362, open: `a_peer_that_sends_an_old_block_again_…`).
By reasoning, so can a leader that builds on the replayed root, if the engine opens its slot.

**Five messages gave no remedy, or a wrong one.** An untold leader said that it was "still catching up", which never ends by itself. A validator file that ended too late was told to move the stored epoch.
A root that a slow clock refused did not mention the clock. A node that had just accepted an old root said that it had been given none. `init` did not say that a restarted node needs a floor.
The start error that printed its cause twice had already been fixed.

Left as it is: a first start that cannot bind its API has used up its launch note, by reading. The next start says which two commands it needs.

## The changed tests

The changes were read against `8f3efd57`: all of those for readiness and roots, most of those for floors, and about 60% of those for epochs. For proofs and headers, only the short changes of assertions and the lists of removed tests were read.

| test | verdict |
| --- | --- |
| `nodes_on_old_disks_that_are_full_…`, `nodes_on_old_disks_that_hang_…` | Too weak: the old root was part of the fault. Two more tests name it, and assert that the node is not current by it. |
| `a_node_with_other_settings_…` | Weaker, as a changed promise. Demanding "never ready first" would bring back waiting for peers. |
| `a_former_leader_cannot_keep_a_node_from_catching_up_…` | Weaker, as a changed promise. It now also asserts that the node was never ready during the attack. |
| `first_waves_with_a_map_for_each_head_…` (111) | As strict. Its first timing is the old one, so a fix must pass that and three more. |
| the seed of 321 | Its number is kept but its story is not, so it guards nothing of 321. That now rests on the store's `catching_up_stays_within_the_limit_…`. |
| `a_node_that_falls_behind_says_so_…`, `two_of_four_that_fall_behind_together_…` | Too weak, and not listed so: their nodes were never current, so nothing had to end. They now root a block first. |
| the tests of 317 | Their client was changed after they failed. `followers_that_name_their_own_blocks_…` brings that client back, and holds it to the promised bound of 5 s plus the clock's error. |
| `founders.rs` | `NoEpoch` hid whether a founder waits for its root. It must now stay unready once it has the epoch. |
| `nothing_slips_past_a_late_epoch_…` | It had lost the proof that comes before the epoch, and its check of the stored proofs. Both are back. |
| `a_listed_leader_that_signs_the_gaps_twice_…` | Weaker, as a changed promise. Another test bounds the rate. |
| the six tests of wrong roots | They keep their faults and total times. |

The fixes above changed two tests themselves, which nobody else has checked yet:

- `a_node_on_an_old_or_empty_disk_is_not_ready_until_…` expected a fetched root to make a node current under consensus. It now asserts the opposite, and that the next block does.
- `a_validator_file_that_claims_the_slots_…` expects the new error and its remedy.

The new test of 361 was itself corrected. It demanded that a replaying node never be current, but two of its cases opened every slot, so the node got the whole chain. The fifth rule failed it.
It now asserts in each millisecond that a current node lacks no block, and has a case in which the shreds really wait.
