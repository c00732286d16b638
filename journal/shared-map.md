# The first wave for many leaders: stripes, and no map at all

## The problem

A leader probed every member closely, collected their reports, and signed and sent a relay map for each slot. Among 1,000 nodes the busiest sent 10,900 control
packets a second for one block every 400 ms. Sixteen lanes among 2,000 have 320 blocks a second, and as many leaders if each keeps its lane for one slot. Every node
would also lay out 320 sets of trees a second. And since the leader said who relays to whom, it could aim the relays at a victim (bugs 110, 111 and 191).

## The options

| option | cost for each block | why it was taken or left |
| --- | --- | --- |
| a standing map for each leader | none, but 3 N packets for each leader's term | With one slot for each leader it saves nothing, and a leader can still sign several. Not built. |
| positions in the epoch, and one derived map | none | It needs the operator or consensus to supply positions, and a fixed set has no way to. Not built. |
| one map for all, signed by a member that is drawn every few seconds | none, but about 5 N packets for each map | A hostile maker would spoil honest leaders' blocks, which nobody can today. It could sign several, and two maps overlap at each change, so the causes of 111 and 191 stay. Not built. |
| positions by gossip, and each node derives the map | none | Two nodes that differ in one position differ in their cells, and nothing tells them so. Not built. |
| the epoch alone, without geography | none | Modelled: a p99 of 245 to 292 ms, or 203 to 226 with near heads. |
| **stripes: carriers by the epoch, heads chosen by the leader, feeders by the leaf** | none | Built. [The manual](../docs/stripes.md) describes it. |

The idea is that geography matters only at the two ends of a shred's way, and each end can be chosen by the one node that stands there. So nothing has to be shared.

## A static model

It adds up one-way delays on the measured round trips and stakes, with no loss, queue or processor. A node has a block when the share `q` of the stripes has come:
0.7 is about a block's tail today, and 0.85 a margin of three deviations. Each cell is the p99 over all pairs, and then the mean of the blocks' p99s, for 600 leaders drawn by stake.

| nodes, carriers, `q` | one packet | ideal zones | no geography | near heads only | **nearest carrier** | own feeders as heads | two feeders for far stripes | a feeder on the likely way |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000, 45, 0.7 | 139 / 128 | 151 / 132 | 245 / 215 | 203 / 159 | **157 / 133** | 156 / 134 | 156 / 132 | 156 / 131 |
| 2,000, 45, 0.85 | | 151 / 133 | 292 / 269 | 226 / 197 | **161 / 143** | 163 / 144 | 158 / 136 | 167 / 133 |
| 2,000, 90, 0.85 | | | | | 158 / 136 | 157 / 136 | 157 / 133 | 151 / 132 |
| 500, 23, 0.85 | 136 / 127 | 159 / 132 | 285 / 269 | 221 / 192 | **171 / 156** | 170 / 156 | 166 / 143 | 174 / 135 |
| 150, 13, 0.85 | 135 / 123 | 166 / 131 | 302 / 274 | 244 / 203 | 184 / 158 | 181 / 161 | 178 / 139 | 183 / 137 |
| 600 spread evenly, 25, 0.85 | 188 / 154 | 189 / 155 | 425 / 393 | 345 / 311 | **205 / 169** | 214 / 175 | 199 / 166 | 196 / 160 |

So stripes cost 6 to 10 ms among 2,000 nodes, and more among few. Up to 200 there are therefore no carriers, which also saves their second copies.

## Results

All are single simulated runs. Seeds 1 and 2 were tuned on, and the others were not. The machine was too busy for more at full size.
The other lane scenarios ran with a tail of 12%, where it is now 8%. Only the run with a faster sync has the last change, which keeps jitter from moving a leaf.

| scenario | nodes, slots, seed | p99 / one packet | wire | |
| --- | --- | --- | --- | --- |
| `sixteen-lanes`, on code from just before `ac817f06`, with fitted costs for the processor | 2,000, 40, 601 | **187** / 139 | **1.74** | Every pair was on time. The worst lane took 235, and the worst region 246. |
| `quiet-lanes` | 300, 12, 31 | 173 / 130 | 1.79 | 950 control packets a second. The wire was 2.23 while tiny blocks drew laps. |
| `hostile-lanes` | 220, 24, 31 | 261 / 122 | 1.66 | No block was late, but the run is unproven: the equivocator did not report ten of its twelve slots. That is mended. |
| `hostile-lanes`, without carriers | 30, 20, 32 | **620** / 135 | 3.74 | It passed. The jammers fill the budgets, which there are most of a link. |
| `all-propose` | 150, 4, 31 | **932** / 134 | 2.07 | **12 of 544 blocks were late.** With blocks a third as large, none was, but the p99 was still 692. No budget refused a shred. |
| the same, in a build whose simulated sync takes 0.1 ms and not 2 | 150, 4, 31 | 181 / 134 | 1.68 | None was late. So the cause is the simulated disk, which shares no sync across a set's write. This is a diagnosis, not a result. |
| `promise`, by relay maps and then by stripes | 500, 6, 1 | 202, 210 / 139 | 1.61, 1.65 | The busiest node sent 6,835 control packets a second, and 1,824. Blocks that a fault struck took 18 to 57 ms longer by stripes, and the others no longer. |

**The aim for control traffic is missed.** The full run of `sixteen-lanes` had 2,400 packets a second from the mean node. Of those, 1,192 showed headers, which have since been batched.
Wishes and grants were 587, where about 250 were planned. Among 2,000 nodes with one lane and tiny blocks they were 308. The rest is probably the search for feeders after two crashes in two seconds, but that was not traced.

## What is left before relay maps can go

Stripes have not won for one lane, so both first waves are in the code, and bugs 111 and 191 are open there.

1. **The p99.** A remote region lacks some stripes, and a crash is noticed later. The likely cure for the first is to let a remote node ask the heads for a seat, within a bound for each stripe.
2. **The tests.** With stripes forced on at `ac817f06`, 854 of 914 quick tests of the protocol passed. Five of the failures showed faults, which were then worked on: a leader with all the stake, forged bare shreds,
   garblers among few carriers, and an idle cluster's probes. Most of the rest test maps, zones, gears or R3. Two of `congestion` and one of `overload` were not traced.
3. **The tools.** The planner, the bench, the fuzzed node, the vectors and the audit's second implementation know only relay maps, and the random search does not draw stripes. With them forced on, 39 of its 40 scenarios from seed 9000 passed ([bug 410](bugs/410-a-withholder-among-few-distant-carriers.md)).
4. **Batches.** A carrier keeps its leaves across lanes, and at 80 MB/s has about two shreds a millisecond for each. Holding them for 4 ms would make that eight. Neither was measured.
5. **Fewer hops.** A carrier takes a shred from anyone, so a leader can already be its own head, or serve the next leader, without a new format.

Then `relay/`, most of `tree/` and of `leader/routing/`, the announcement, the landmarks and the close probing can be deleted.

## What each change gave

These are single runs on seeds 1 and 2, while tuning. Recovery changed under them, so compare only within a row.

| change | before | after |
| --- | --- | --- |
| the echo waits for the way through the leader's feeders | `promise`, 500 nodes: wire 1.96, p99 202 | 1.75, but 297: the needless laps had hidden dead heads |
| a leader sees which of its shreds come back; leaves probe a silent feeder at once; a lap is charged once and not for each seat (not measured apart) | p99 297, 3,139 shreds refused | 183 and 47, but wire 1.96, in laps |
| top-ups in place of laps, since the heads are chosen afresh anyway | wire 1.96 | 1.66, but p99 246 |
| a rota that passes over a member which was just probed, and smaller budgets at heads (not measured apart) | p99 246 | 210 |
| twice the carriers | 300 calm nodes: a European leader's p99 160, a remote one's 168, wire 1.68 | 143, 196, 1.77. **Left out** |
| half as many again | 1,000 nodes and a crash: p99 206, wire 1.58 | 223, 1.60. **Left out** |
| 0.6 times the room for leaves | 300 calm nodes: p99 165 | 176. **Left out** |
| 2.5 times the room for leaves | `sixteen-lanes`, 400 nodes: p99 197 | 191. **Left out**: it is safe only if carriers shed leaves when the stream grows |
| 2.5 times the penalty for few heads | the same: 191 | 214. **Left out** |
| a tail of 4% of the block and 1.4 times the carriers, against 8% | `sixteen-lanes`, 600 nodes: p99 207, wire 1.67 | 242, 1.68. **Left out.** A tail of 12% was in use until the full run showed that 8% already takes 1.74 |

A carrier tells leaders how much room it has left as a head. That was added when a trace showed eight nodes with both duties holding shreds for up to 177 ms. Its gain by itself was not measured.

## What failed, and wrong guesses

- **Probing alone finds dead heads too slowly.** At 50 probes a second and 150 heads it takes seconds. Probing faster around a slot would have been today's design again. The leader's own shreds, coming back, cost nothing.
- **A rota that waited for its last member to be due** never ended, since a doubted feeder was always probed just before. Wishes then lapsed after 15 s. No scenario ran long enough to show it; a test of restarts did.
- **Three shreds of room for each leader at each head** multiplied with the leaders. It is now two shreds for all, and one for each.
- **Admitting a part of a shred by chance** would bound a burst exactly. It was not built, since a leader that kept every head's budget full could then make the heads drop most honest shreds.
- **Relaying what a carrier has rebuilt** (R3) is gone, because nothing says how many shreds a leader sent. Its cost was not measured by itself.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

**A leader** takes its nearest members as heads. It sizes the first wave as [with relay maps](../docs/first-wave.md#duty-and-gears) says of the lean gear.
A leader that is so remote that recovery would come too late sends every shred.

**A leaf** sends a *wish* to the nearest carrier of each stripe that delivers and has room. That carrier becomes its *feeder*. Distance is the least round trip of the last 30 s, so queues move nobody. A wish stands for 40 s, and is repeated within about 13 s.
The answer names the carrier's own feeders, so a node that has found one neighbour soon knows the rest.

| what fails | who notices, and how | what follows |
| --- | --- | --- |
| A head dies or withholds. | The leader, which is a leaf too, misses six of that head's shreds in a row. | It leaves the head out, for up to 30 s. |
| A feeder dies. | Its leaves rebuild four sets without its stripe, and their probes then fail. | They ask the next nearest carrier. |
| A feeder withholds or garbles. | Its leaves get under 40% of what other feeders bring, over at least three slots. | They avoid it for 30 to 50 s. |
| A member forges *bare* shreds, which carry no proof. | Its victims find out when they have rebuilt the set. | For 45 s they refuse its bare shreds, and ask everyone for whole ones. |

A budget limits what a node relays to each recipient. All slots and lanes share these two. The *stream* is the rate that full blocks need, as defined [in the manual](../docs/stripes.md#formats).

| a node as | may send a recipient | with a burst of |
| --- | --- | --- |
| carrier | a 64th of nine eighths of the stream for each stripe, where the stream counts as at least a third of the common link | 280 ms |
| head, laps included | its share of the duty that is not the leader's, times the spare rate or half the common link if that is less, and the part of the stream that the recipient carries | 150 ms, and at least two shreds |

If failed heads have over a third of the duty, the leader sends their part of a lap to everyone itself, provided that its link carries that.
Leaders that want more than a budget has get equal parts of it. A first wave counts four times as much as a lap, within 400 ms of its slot.

In a large cluster a head's share is only a few packets, which a budget rounds up. So a head also sends each carrier no more than its share in any 150 ms, or one packet if that is more.
For 100 ms after its client opens a slot, a head lets each leader's first wave take 75 ms of its budget, up to 450 ms in all.
It leaves out second copies first, and holds the rest for up to 300 ms. Each leader's first packet passes until twice the share is used.
