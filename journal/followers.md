# Followers

## The problem

RPC nodes and indexers come by the hundred, and consensus does not know their addresses. Before this, each had to be listed in the epoch as a member
without stake. None of those relays, so 7 validators with 300 of them needed 13 Gbit/s each, and each of them had a voice in reports and acknowledgements.

## The options

| | why not, or why |
| --- | --- |
| Let members without stake relay | The trees would depend on keys that cost nothing, and consensus would still have to list every address. |
| Forward each shred as it arrives | Loss compounds with depth, a follower's rate is set by the leader's, and bare shreds could not be passed on before they are checked. |
| Let followers pull, by repair | It costs a round trip at every hop, and a read of the disk for every set. |
| **Push each whole set, hop by hop** | Each hop mends its own loss, and only verified data is passed on. A hop adds the time of one set, which is 6 ms of a full block. |

Only the last was built. F1 to F7 of [the protocol](../docs/protocol.md#followers) state it.

## What changed on the way

- **A member that is also a guest is two peers.** At first an upstream that the epoch lists kept its member's index. Then a follower sent to the address in its
  validator file, which for a newcomer is years old, and the index changed with the epochs. A pair key of another derivation tells the two roles apart with no
  table at all, and a greeting cannot touch a member because it never looks one up. The price is one more MAC for each packet from such an upstream, and that a
  member needs the upstream's policy to allow it like anyone else.
- **Guests' indices are never reused.** They come from the upper half of the range, so nothing has to be wiped before the next guest comes.
- **The first choice waits for 400 ms.** A feed does not move for distance, and one reordered greeting was enough to hand a follower to a farther upstream for good.
- **A block counts as withheld only if others sent most of it.** With no fault at all, 2 to 46% of the followers' blocks use some repair, depending on the seed: sets reach a validator out of
  order, so a follower asks for one that is about to come. In the run that we looked into, those shreds were 0.3% of what it used.
- **One withheld block is enough to leave an upstream.** A withholder looks alive, and has room once its followers leave it, while the honest nodes of its tier
  are full. Least depth comes first, so a follower tries the next withholder before a node of its own tier, and at first each took five blocks to find out.
  [The figures](#not-solved) compare three rules.
- **A member that hears from no other follows too,** or one that was removed while it was down would never sync. The first version broke readiness in three ways, because
  the rest of the code took members and followers for distinct: an empty survey of upstreams made the node ready after any outage, and neither a wrong transport
  key nor other settings were reported.
- **Whole shreds are enough.** A feed takes 260 Mbit/s, so a gigabit link carries three, and six tiers hold 300 followers.

## Measured

The scenarios have 7 validators and 300 followers around the world, links of 1 Gbit/s, 5% loss, and 25 blocks of 8 MB. The aim was that 99% of
the followers complete each block within 1 s, and within 3 s when a tenth of those that feed others are killed. **Both were met on all ten seeds,** none
of which had been run before. Seeds 731001 to 731005 ran at `ed08196`, and 732001 to 732005 at `a16ee61`.

    kestrel sim --scenario scenarios/NAME.toml --seed SEED

Waits are in ms from the leader's last byte, and the shares are those of each run's worst block. `followers-killed` kills 19 of the 155
followers that feed others, and one validator, in the middle of a block.

| seed | `followers`: p50, p99, longest | within 1 s | `followers-killed`: p50, p99, longest | within 1 s | within 3 s |
| --- | --- | --- | --- | --- | --- |
| 731001 | 204 / 396 / 586 | 100% | 342 / 1,551 / 2,202 | 45.2% | 100% |
| 731002 | 310 / 498 / 640 | 100% | 320 / 1,037 / 2,081 | 84.0% | 100% |
| 731003 | 205 / 368 / 702 | 100% | 222 / 1,088 / 1,949 | 79.4% | 100% |
| 731004 | 163 / 350 / 494 | 100% | 182 / 1,065 / 1,797 | 71.9% | 100% |
| 731005 | 223 / 445 / 623 | 100% | 255 / 1,477 / 2,711 | 0.4% | 100% |
| 732001 | 238 / 405 / 912 | 100% | 307 / 1,359 / 2,311 | 39.9% | 100% |
| 732002 | 153 / 355 / 565 | 100% | 203 / 1,166 / 2,077 | 51.2% | 100% |
| 732003 | 233 / 400 / 611 | 100% | 269 / 1,381 / 2,046 | 75.4% | 100% |
| 732004 | 240 / 466 / 778 | 100% | 264 / 1,275 / 2,020 | 74.4% | 100% |
| 732005 | 271 / 430 / 1,008 | 99.7% | 292 / 1,088 / 2,085 | 75.4% | 100% |

In `followers-hostile` the five followers of the top tier take all that they can from the validators. The validators' p99 moved by at most 7 ms. The
followers below those five do suffer, since all their blocks come through them.

| seed | the validators' p99, in `followers` | in `followers-hostile` | the honest followers: p50, p99, longest | within 1 s |
| --- | --- | --- | --- | --- |
| 732001 | 198 | 198 | 280 / 650 / 896 | 100% |
| 732002 | 176 | 178 | 813 / 1,574 / 1,777 | 30.8% |
| 732003 | 191 | 198 | 256 / 880 / 1,047 | 99.0% |
| 732004 | 246 | 245 | 289 / 1,413 / 1,820 | 74.6% |
| 732005 | 202 | 207 | 281 / 438 / 969 | 100% |

[The command's tests](../crates/cli/tests/node/followers.rs) show small networks of real processes: a chain of three followers with host names, which
fails over and passes on a proof, and a newcomer after the only genesis validator has left. They measure no waits.

## A member that follows

A validator that is removed while it is down learns of that only from blocks that nobody will give it. So a member that hears no other for 3 s follows its upstreams. That one rule looked harmless, and two reviews
found six faults in how it met readiness and repair. Three let a node say that it was ready when it was not. The last was older than the rule: followers that were cut off together vouched for each other for ever. One
fact now settles that. A node offers a feed only while it has a way to the validators, and a follower that is offered none for 3 s is isolated.

## Not solved

These were open at first. See bugs 34, [55](bugs/55-an-upstream-came-between-a-follower-and-another.md) and 76 for what has been done since.

**Feeders that withhold are worse than dead ones.** [The simulator's test](../crates/sim/tests/sim/followers.rs) has 50 followers, with links and blocks an
eighth of the size. At `993c902`, on seeds 0 to 11, every follower had every block within 2.1 s when a tenth of the feeders died. When they withheld instead,
seeds 0 to 7 gave these waits. The present rule, which is the last, still misses 3 s on one seed.

| an upstream withholds if others sent | the longest wait | seeds over 3 s |
| --- | --- | --- |
| a quarter of each of 5 of the last 8 blocks | 1.8 to 4.2 s | 3 |
| a quarter of each of 3 of the last 8 blocks | 1.8 to 3.4 s | 5 |
| **most of one block** | 1.6 to 3.2 s | 1 |

**Two validators that were removed while they were down can keep each other from syncing.** If they start together, each hears the other, and so neither turns to its
upstreams. Their engines must then [name the present epoch](../docs/consensus-slots.md#syncing).

**A follower said that it was isolated behind a follower that has no feed,** although repair brings both of them every block. That has since been [mended](bugs/31-a-follower-with-every-block-said-isolated.md).
**And an unpinned upstream can shut out another,** by passing greetings on to it. Commit `7c2476c` has a failing test for each, and one of 600 random networks of followers under faults, which passes.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **F5.** A follower takes its feed from the upstream with room that has the least depth, and then the least round trip. It never takes it from a node that it feeds.
  It moves when its feeder is silent for a round trip and 400 ms, offers nothing, or withholds, or when another has a lower depth. It keeps the old feed until the new one is confirmed.
  It never leaves a working feed for an upstream that has withheld, or whose depth is not below its own.
  If its feeder withholds, or three blocks of one feed have come mostly by the feeder's repair, a follower that knows its own address tries the feeder's other addresses.
- **F9.** A follower that feeds others sends a `Trace` with each regular `Follow` to an upstream that may be two or more feeds below it, and to a feeder whose depth has grown in the last 1.5 s.
  The receiver passes up to 50 a second from each follower on to its own feeder, unless that is a member. A trace keeps its nonce, which need not be fresh.

A cookie is a MAC of the `Hello`, its source address and a coarse time, so an upstream stores nothing. A listed key may displace the newest unlisted one.
An upstream sends 1,600 parts of epochs a second to a follower that is listed or fed, and 800 to any other.
