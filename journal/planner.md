# The planner

`kestrel plan` must say in under a second whether a block misses the promise once in a million. No simulation can count
that, so it is a model, and the simulator is used to check where the model puts the cliffs.

## The model

Duty comes from the protocol's own `Duty`, under the view that a leader would make. The shreds that reach a live, honest
head are a set's *seeds*. Given their number, the model follows up to nine groups of nodes through eight rounds. In each
round, the nodes that have enough shreds rebuild the set, and relay the shreds that they had missed. Either too few
nodes rebuild and the set stalls everywhere, or each node has a small chance of being left short. Both are binomial
tails. They are averaged over the leaders' room for second copies, and over the duty that failed nodes happen to have.

With views, nodes that fail at once cost at most the 12% of the duty at which the leader sends again. That case, and
not the nodes that are known to be down, nearly always decides the advice.

## Against the simulator

For each row the planner picked the three points, at about 1%, 50% and 98%. Each cell is the point, the predicted chance
of a miss, and the simulated blocks that missed. Unless it says otherwise: mainnet stakes, world latency, 128:128, no
repair, unlimited links; 400 kB blocks and fanout 10 at 100 nodes; 140 to 200 kB and fanout 200 at 2,000. Rows that vary
the code have 15% loss and 10% down, and those that vary withholding have 1% loss. These runs came before second copies
were mixed among sets; `crates/sizing/tests/against_sim.rs` repeats the main rows on the code as it is.

| nodes | varied | before | on | after the cliff |
| --- | --- | --- | --- | --- |
| 2,000 | loss | 0.399: 2%, 0/16 | 0.412: 56%, 3/16 | 0.419: 98%, 4/16 |
| 2,000 equal, no second copy | loss | 0.230: 1%, 0/12 | 0.254: 53%, 4/12 | 0.274: 99%, 11/12 |
| 2,000 | data shreds | 203: 0.3%, 1/10 | | 205: 100%, 6/10 |
| 2,000 | withholding | 0.357: 1%, 0/13 | 0.415: 53%, 3/11 | 0.462: 98%, 8/9 |
| 40, two hops | loss | 0.393: 1%, 0/60 | 0.426: 53%, 9/60 | 0.440: 98%, 40/60 |
| 100 | loss | 0.314: 1%, 5/40 | 0.327: 52%, 23/40 | 0.337: 98%, 37/40 |
| 100 equal | loss | 0.309: 1%, 1/40 | 0.322: 53%, 21/40 | 0.332: 98%, 37/40 |
| 100, no second copy | loss | 0.231: 1%, 1/40 | 0.252: 56%, 29/40 | 0.266: 98%, 40/40 |
| 100, rebuilt shreds not relayed | loss | 0.204: 1%, 4/40 | 0.224: 61%, 16/40 | 0.233: 98%, 38/40 |
| 100, 32:32 | loss | 0.259: 1%, 0/40 | 0.316: 53%, 28/40 | 0.340: 98%, 40/40 |
| 100, 8 MB, 700 Mbit/s | loss | 0.259: 1%, 1/8 | 0.307: 60%, 8/8 | 0.314: 100%, 8/8 |
| 100, 1 kB | loss | 0.661: 1%, 7/40 | 0.797: 50%, 40/40 | |
| 100 | data shreds | 194: 2%, 0/36 | 198: 51%, 17/36 | 201: 98%, 34/36 |
| 100, 8 MB, 1 Gbit/s | data shreds | 191: 2%, 1/8 | 194: 52%, 7/8 | 196: 99%, 8/8 |
| 100, the heaviest down | data shreds | 194: 1%, 2/30 | 199: 67%, 21/30 | 202: 100%, 29/30 |
| 100, no views | data shreds | 151: 1%, 5/41 | 167: 56%, 27/41 | 180: 98%, 41/41 |
| 100, failing in flight | data shreds | 159: 3%, 0/16 | 167: 50%, 1/16 | 183: 98%, 12/16 |
| 100 | withholding | 0.102: 1%, 0/57 | 0.225: 50%, 22/45 | 0.402: 98%, 32/33 |
| 100 equal | withholding | 0.280: 2%, 0/45 | 0.350: 61%, 20/44 | 0.410: 98%, 42/42 |

The middle of a cliff is mostly right to within 0.015 of loss or two data shreds. Real failures begin earlier than the
model says: where 1% is predicted, up to 12% missed. So the advice gives up four data shreds, and **a chance such as
1e-9 is the model's, and has not been observed**. Failing in flight is pessimistic, since the model ignores what the
first sending delivered before a resend. The 1 kB row is plainly optimistic, probably because at such loss probes and
views are lost too.

For 2,000 nodes on the promise's links it advises 160:96, and predicts 2.22 wire bytes for each byte of an 8 MB block.
`promise.toml` with 500 kB blocks and 10 slots kept every pair on time under both rules: 2.75 bytes and a p99 of 159 ms
at 128:128, 2.24 and 166 ms at 160:96. That was not run with full blocks.

## Wrong guesses

- **Randomly chosen validators have the same share of the duty as of the stake.** That is false among few, uneven
  stakes: the largest validators are too large to be in the chosen share, and the caps move duty to the smaller ones. At
  100 nodes 1% was predicted where 21 of 44 missed. The mean and variance now come from drawing placements, and only the
  tail from a formula.
- **It does not matter who leads.** With the least stake leading, an adversary among 60 nodes that was predicted to be
  harmless broke 7 blocks in 10. The two largest validators now lead the slot and the next, and so do not relay.
- **Nodes that crash at genesis are in every view.** The first leaders have probed them already, so slots 0 to 2 are
  sudden failures. The rows with nodes down leave out two of those slots, and the row of 2,000 all three.

## What it says about withholding

The stake that is survived at one miss in a million: 2,000 nodes, 8 MB, 128:128, the promise's links. The simulator has
no adversary that avoids being marked as far from the leader, so that part is the model's alone.

| `far_percent` | 1% loss: random | adversary | 15% loss, 10% down: random | adversary |
| --- | --- | --- | --- | --- |
| 0 | 30% | 29% | 21% | 19% |
| 15 | 28% | 23% | 20% | 14% |
| 30 | 26% | 16% | 18% | 10% |

At this size the caps alone cost a point or two, and marking far costs much more: it raises the adversary's share, and
pushes more large stakes against their caps. The adversary is given the file's validators as they are. One that splits
its stake, or declares faster links, may do better.

## Speed

CPU time on a very busy machine: 0.2 s for 2,000 nodes and 0.5 s for 10,000; with `--withholding 0.2`, 0.6 and 1.0 s.
