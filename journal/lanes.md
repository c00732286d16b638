# Lanes

## The problem

A slot had one leader, and the root was one chain. A DAG ledger that numbered its slots `round × 16 + proposer` published 519 to 681 of
1,600 small batches, and its first root pruned every other proposer's blocks. One cluster for each proposer had the right meaning, but
took 16 ports, 16 folders and about 80 threads for each validator.

## Numbering

| option | cost |
| --- | --- |
| A lane field beside every slot | About 394 sites in 102 files, and every stored id changes. |
| The lane in the low 8 bits | One lane loses 8 bits of slots, and stored ids change their meaning. |
| **The place, `slot × lanes + lane`** | An id no longer gives its slot without the number of lanes. |

With one lane the place is the slot, so ids, files and packets stay as they are. The number of lanes is fixed for a cluster's life. The
folder's `identity` and the settings digest both record it.

## The inner types

- `Lane`, `Lanes` and `PerLane<T>` are in `kestrel-shred`. `Lanes` has all the arithmetic.
- Headers, ids, packets, the store, `Protocol`, `Schedule` and `Cluster`'s look-ups take places, in the type `Slot`.
- `SlotClock`, `EpochSpec`, the validator file, `kept_from` and the signing floor count true slots.
- The forks, the way to the root and the openings exist once for each lane, and are the code that one lane had.

## The public shape

Each lane looks like a whole cluster of one lane. `Node::lane(lane)` gives a handle with the same calls, in which every slot is a true
slot. Events carry their lane beside them. In gRPC a `lane` stands beside each slot, and the command takes `--lane`. A call that needs a
lane and names none is refused if there are several, since a default of 0 would answer about the wrong chain.

The other choice was a second set of events, errors and block names with a lane in each. It would have doubled the library, since programs
written for one lane must go on compiling.

## Cuts

A root is a *cut*: a list with one entry for each lane, which is a block or else nothing. A list of the lanes that have moved would be
shorter, but a node on an old disk could not tell a lane that was left out from one with no final block, and would say that it is ready.

The whole cut is checked before any of it takes effect. All its tips that are held go to the disk in one write. A lane that lacks its tip
follows when it has fetched it, and the node is not ready until then. Making the other lanes wait would let one lane hold back the pruning
of all, and a node that is far behind would have to hold its whole backlog as forks.

## Who leads

`Cluster::signer` is called for every packet, so it must be cheap for any lane.

| option | fault |
| --- | --- |
| Draw one after another, without replacement | Lane 255 takes 256 draws, so it needs a cache. Large stakes lead less than their share. |
| Equally spaced points on the line of stake | One draw decides all lanes, so a well-placed third of the stake has every lane in a third of the slots. |
| **One draw in each equal part of that line** | A validator that lies across two parts needs a rule, so that it is not drawn twice. |

The last is Deville's systematic sampling. A validator's chance of leading is exactly its share of the stake times the lanes, up to 1.
With one lane it is the old draw. I guessed that its few hashes would need no cache, and they took 44% of a
simulation of `quiet-lanes`. So the latest draws are remembered after all, but a miss still costs only one lane's draw. If an epoch has fewer validators than lanes, the last lanes have no leader. Giving a key two lanes
instead would have broken the signers' guard, which allows only rising slots.

## The store

Only the index's table of rooted blocks sorts by lane first. Sorted by place, the next block of a lane that had stopped for a day would
take a scan of that day. A cut needs no record of its own, since the records of one frame take effect together.

A lane that stops would have filled the checkpoint with its notes. The first cure dropped them one seal after another lane's root had passed
them. Seed 17 of the store's random faults found that wrong: a start may seal the same segment again, so a seal must not depend on the one
before. They now leave at the first seal.

## Trusted upstreams

A cut of 256 lanes takes eight datagrams. A follower takes it only when all have come, which at 15% loss is one answer in four, or
almost three a second. Taking each part alone would have saved a cut in pieces.

The test for that found bug 420, which is older than lanes. A follower did not fetch an epoch for 5 s after one with the same digest, and
epochs with the same members have the same digest. So shorter epochs outran it.

## A test that was wrong

Run 22 of `through_random_faults_a_node_roots_only_final_blocks_and_is_never_ready_without_them` first left a loser on the disk. A trace
showed that `Net::unstall` had applied a later root before a block that was queued earlier, which no store may do. The test now applies
stalled writes in order. Its seeds, faults and checks are the same. Nobody else has checked that change yet.

## Two runs on real processes, which both failed

Six processes ran four lanes of 200 ms for ten minutes, at 15% loss, with a kill, an empty disk and an equivocating lane. The machine had
far more work than cores. One run was before stripes, and one after.

In both, one leader was refused its first two slots as already over. The next section has the cause. The script built on those blocks, so that lane
was never rooted, and durability was unproven. About one pair in a thousand took over 1 s. Integrity, equivocation and immutability held in the
first run. They were unproven in the second, since the equivocator did not always cheat. Most nodes grew from 43 to 60 MB, and the largest took 91 MB.

## Bug 421: the launcher was late, and the node was right

The record of a third run showed that the launcher made its first calls to publish 1.6 s to 4.0 s after genesis. It listed each node's steps only once the
run had begun, 0.8 s or more before genesis. For each step it worked out the run's deadline again, which takes a pass over all 12,000 blocks. That
held all four of the launcher's threads, so two of the six nodes waited for a second turn. Lanes only made the run long enough to show it.

The deadline is now worked out once. The steps are also listed before the nodes start, where any delay puts off genesis on one machine. With both changes the first
calls came 2 ms after genesis. They were not measured apart. A script still does not react to the run, so a leader that misses a slot for any other
reason leaves its lane without a root, and fails the run.

The ten-minute run then kept all five promises, and every node rooted every lane to its last slot. Most nodes grew from 42 to 52 MB, and did not grow in the last three minutes.
The largest took 89 MB.

## The example DAG ledger

A cut prunes the losing version of an equivocated block. A graph that may refer to both versions therefore cannot be replayed from Kestrel's store, and would need a
second protocol that hands out decided cuts. That design was not built. The example certifies each block first, with one vote for each height of a lane, so no cut prunes a block of its graph.
That costs a round of votes for each block, and makes catching up nothing but `fetch_block`.

It has seven validators, since one that has lost its disk may vote twice, and so is a second fault beside the equivocator. Rounds are not slots: the clock paces the proposals, and a block's round follows from its references.

It passed 12 of 12 runs without loss, and 60 of 60 at 15% loss, on a machine with far more work than cores. A copy that ordered blocks as they arrived failed the check in its first stage.
No run counted how often an anchor was ordered through a later one, so the runs say little about that rule.

## A start at a node that has a root

At a node that has a root in any lane, `start_from_cut` only replaces the starts that are still awaited, and is `set_cut` for the other lanes.
