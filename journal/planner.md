# The planner

`kestrel plan` must say in about a second whether a block is late once in a million. No simulation can count that, so it
is a model, and the simulator is used to check where the model puts the cliffs.

## The model

The first planner searched for the cheapest code, because every set was sent whole. A leader now chooses its own rate, so the
search is gone. The planner no longer has rules of its own for routing either. `kestrel_protocol::forecast` runs the leader's code on
invented probe results, and returns each wave's duty and number of shreds. Each figure is the mean of 16 such slots.

What is left to model is chance. A shred that never passes its head is lacked by everyone, and one that is lost further down by
few. For each degree of the shared luck, the model finds the binomial chance that one node is short of a set. It lets the nodes that
rebuild the set relay what they had missed, for three rounds. It has no time and no queues. Each sample puts the validators
in places drawn from mainnet's, so the leader's code forms zones, but the model then takes all their relays to be one layer. The later waves are
four equal ones, which together send the most that a member is due of each set.

An attacker is described by two numbers, its stake and its keys, since the duty caps make either one useless alone.

## What the tests no longer check

The tests against the simulator were rewritten with the model, and are looser than version 1's. A cliff in loss may be 12 points wide
(it was 8 or 10), and one in withholding 24 (it was 16). The traffic tests leave out the later waves. Small stakes, unnoticed deaths, a
sudden outage and the loss of the largest validators are no longer compared with the simulator.

Since leaders form zones at every size, the tests of cliffs turn zones off. With zones they check only the traffic, and the withholding that is
called safe. Blocks may begin to fail 3 points of withholding stake, or two keys, later than the planner says. After a wide failure a member is
also sent what others are due, which the model leaves out: one traced block had 672 shreds of a set sent where it counts 456.

Where relays withhold, the model counts on only five sixths of the last resort for its chance of a late block and for what it calls safe. We took that factor for a
fitted one and removed it. But among 150 validators, 3 of 10 simulated blocks were then late at the 82 keys that the model called safe. The likely reason is that
real later waves differ in size, so that a small block can depend on the one in which the attacker has the most heads.

The factor is a margin, so it has no place in a figure from which blocks are sure to be late, nor where nobody withholds. With it, the model was sure of a late block at 56% loss, where
8 of 24 simulated blocks are late. Without it the model says 79% there, and is sure from 58%, where 22 of 24 are late. The second figure for an attacker's keys was still too sure: it was 103 among 150 validators,
where 5 of 12 simulated blocks are late at 100 keys, 7 at 105, 9 at 110, and all from 112 on. So that figure now counts five quarters of the last resort, which is about what the traced member was sent.
With 8 MB blocks the factors make no difference, since the spare rate runs out first.

The figures below are those of the earlier design, with four later waves at fixed times.

## Withholding, against the simulator

All runs have 8 MB blocks, 15% loss, a tenth of the nodes down, the promise's links and no repair. The withholders also lie.
The attacker's keys stand in one city with a leader that has a 1 Gbit/s link, and at 2,000 nodes with the fifteenth of the nodes that
has least stake. The block that counts is the second of the attack; for random validators the first two count. Each cell is the
planner's figure, and the simulated blocks that were late there.

| withholders | 20: safe | late | 100: safe | late | 2,000: safe | late |
| --- | --- | --- | --- | --- | --- | --- |
| keys with 1% of the stake | 4: 0/12 | 7: 12/12 | 21: 0/6 | 33: 5/6 | 950: 0/1 | 1,080: 1/1 |
| with 5% | 3: 0/12 | 6: 10/12 | 17: 0/6 | 29: 3/6 | 600: 0/1 | 1,040: 1/1 |
| with 20% | 3: 0/12 | 6: 11/12 | 15: 0/6 | 23: 6/6 | 280: 0/1 | 630: 1/1 |
| with 33% | 3: 0/12 | 6: 12/12 | 15: 0/6 | 24: 6/6 | 90: 0/1 | 420: 1/1 |
| stake of random validators | 3%: 0/22 | 34%: 13/13 | 18%: **1/10** | 60%: 4/4 | 16%: 0/1 | 49%: 1/1 |

Those are the figures of commit `c8a2588`. A large wave is now sent only once to its heads when the next is waiting, which made
the planner's figures lower, and the table was not run again.
At 2,000 nodes, all runs but that of 16% came just before a change to the votes and zones, which left the planner's figures as they were.
There, 31% of random stake left a block on time, and 37% did not.

The planner's second figure is a little early in the smaller clusters: it says 99%, and at some figures fewer blocks were late. The
likely cause is that it draws heads at random, while real trees spread them evenly. The test allows one key for that.
**A chance such as one in a million is the model's, and has not been observed.** `crates/sizing/tests/against_sim.rs` repeats
these checks with small blocks, and also checks the cliffs of loss and of a fixed rate.

## Where it is wrong

- **Sixteen draws of random validators do not reach one in a million.** At 100 nodes one block was late at the "safe" figure, with 42%
  of the nodes short. The cause was not traced. A draw of many small validators has far more duty than its stake, so the attacker's figures are
  the ones to rely on.
- **It does not see a block that is complete but slow.** The worst case found is a
  1 Gbit/s leader with two slots in a row. The first block's later waves wait for the second's first wave, and the second's wait for
  those. Among 20 validators, 2 keys with 5% of the stake then made 6 of 6 second blocks late, at 1,032 to 1,277 ms. Leaving out
  that leader's second copies, in both waves, brought three such blocks to between 847 and 958 ms, but with 3 keys one of three
  was still late. That change was not kept.
- **It counts only the nodes that the first wave cannot complete.** The simulator's `later_wave_pairs` also counts those that a
  later wave reached sooner, and includes the first slots, whose leaders do not yet know who is down. At 15% loss that was 2% of the
  pairs at 100 nodes and 0.8% at 300, where the planner says 0.002% or less.
- **Its traffic is the first wave's alone,** and so is up to 9% low:

  | nodes | 1% loss: planner | simulator | 15% loss and a tenth down: planner | simulator |
  | --- | --- | --- | --- | --- |
  | 100 | 1.27 | 1.33 | 1.61 | 1.76 |
  | 300 | 1.30 | 1.32 | 1.81 | 1.88 |

- **Its largest block is cautious,** since it keeps a tenth of the link free. On 1 Gbit/s it gives 21.8 MB at 15% loss, where 40
  simulated nodes held at 24 MB and failed at 28. At 1% loss it gives 27.3 MB, and they held at 30 MB and had a late block at 33.
- **It is optimistic at extreme loss.** Among 60 nodes with relays it took 50% loss to be safe. The simulator held at 46%, and
  at 50% left up to 8% of the nodes short. With zones and continuous later waves it takes 53% to be safe, and blocks were late there.

## Wrong guesses

- **Random withholders harm all zones alike.** On that guess 37% of the stake was safe at 2,000 nodes, and the simulated block was
  late at 3% of the nodes. The safe figure now assumes that the first wave brings some zone nothing, which is more cautious than these runs need.
- **Every head of a later wave has its map.** At 54% loss one block in eight was late where none was predicted. A head misses all
  three copies of the map one time in six there, and the model counted that for as long as waves had fixed times. A head now has time to ask.
- **One attacked block shows the worst.** With no slot before or after it, the block has the links to itself, and 20 nodes had no
  late block. The runs above attack the slot before, and go on to the slot after.

## Speed

CPU time on a busy machine, in a test build: 0.5 s for 20 nodes, 0.6 s for 100 and 3 s for 2,000, spread over the cores.

## Too hopeful near half of all packets lost

The planner called a loss of 50% safe for four lanes with carriers, and `with_lanes_no_block_is_late_at_the_loss_or_the_withholding_that_it_calls_safe` passed only by luck: the slowest of 64 blocks took 932 ms at `b8c68b76`,
and 1,170 at `b31517e2`. Without carriers, 7 blocks of 128 were late at that loss, where the planner said one in 8,000. It counts shreds and not time, and at such a loss each round of pushes takes several round trips.

Beyond a loss of 25%, with relays or lanes, it now counts on one round fewer of pushing and of rebuilding. The highest loss that the test tries and the planner calls safe is then 46%, at which the slowest of 256 blocks took 854 ms.
I first took the round away in every case. The planner then called a loss of 58% hopeless for one lane without relays, where only a quarter of the blocks were late. No test was changed.

This moves the cliff, and does not model time. Within a few points of it the chances were still too low, which was [bug 716](bugs/716-the-planner-was-too-hopeful.md).
