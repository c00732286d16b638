# Bookings

Figures are marked as measured [M], simulated or model-checked [S], or reasoned [R]. [The protocol](../docs/protocol.md#bookings) has the rules, and [the page on failovers](failover.md) what they replaced.

## The problem

A validator could sign a slot twice after a failover, a restore or a copy (bugs 1280, 1560, 1562, 1644 and 1760). Two rounds of fixes had added records of terms, fences, stamps and
guesses from file times, and each new rule had a hole. They share one cause: **no file on a host can show that it is the latest.** A restored host has the same input as one that was only off.

Two running copies among three peers, with 15% loss, pauses, splits and wipes, signed 17 slots twice in six runs of a minute. A prototype of bookings signed none twice in 761 blocks [M].

## The options

All but the first were reasoned through, and not built.

| design | verdict |
| --- | --- |
| **The peers book each slot for a random reference.** | Chosen. Nothing on the leader's disk or clock matters. |
| The peers grant a term once. | It cannot stop a host that runs and is cut off. |
| They are asked only at each start. | That closes 1560, 1562 and 1760 while they can be reached, but not 1280 or an unplanned failover. |
| They grant a lease in time. | Everyone renews with everyone all the time. A lease says who may act now, and not what its last holder has signed. |
| They grant a range, or keep a high-water mark. | A crash spends the whole range. With slots numbered `height × 2¹⁶ + round`, a crash of all leaders can halt a chain for good. |
| A drawn committee keeps the slots. | With 43 of 64 seats as the quorum, a third of the stake breaks 48% of committees. |
| Every validator must book. | No side of an even partition could make blocks, and a cluster of three would stop with one node. So it is each validator's choice. |
| The operator's own store keeps the mark. | It works for a lone validator, but a host's config names the store, so a second or restored store is 1280 and 1562 again. A `Signer` of one's own can do it. |
| Peers ignore the headers of a replaced process. | Both signatures still exist, and a proof is checked without the peers. |

## What no design can do

1. **The choice must be in the epoch.** If a host may sign a slot while it hears nobody, a spare cannot tell whether that host is dead or cut off, and so may never sign it. Each slot allows either
   signing alone or a spare. The host's own disk cannot say which, since it may be from before the spare existed.
2. **There must be a keeper.** A lone machine that was put back has the same input as one that was off, so it signs in both cases or in neither.
3. **Under a third of the keepers may be faulty.** If a leader must sign while a share `d` is silent, two hosts can each hear a different `1 − d`. Those overlap in `1 − 2d`, and if that part is faulty,
   each host sees an ordinary run. Under consensus a wiped keeper has the same input as a new one, which must answer. (That was too quick: [it can ask its peers](keepers-that-forget.md).)
4. **Memory must not be cloned with a booking in hand.** Every design has a moment after its last check and before the signature. Booking ahead widens it to 2 s of slots, which is the price of adding no wait.

## The model

`just model-bookings` runs 35 cases [S]. The 12 of the design are safe, with up to 5.3 million states. Sixteen remove one part of a rule and five break an assumption, and each of those signs a slot twice.
Two show that both hosts can sign at all. The model checks safety only, with equal stakes, and leaves out B6 to B9.

The code was checked in the same way. Each of 28 conditions in the keeper and the booker was turned off in turn, and each time at least one test failed. The random test of two copies noticed only
seven by itself, so the rules have tests of their own.

## Decisions in the code

- **The gate is the block's permit.** The prototype held back each request to the signer, in the node's driver. The permit is in the pure broadcast, and every signature already needs it. So full nodes,
  transports, signers, lanes, streamed blocks and the simulator have the gate with no code of their own. A block that is not booked has asked for no signature, and may be given again.
- **`Booked` also says which slots are refused for good.** The design had only the booked ones. A restarted leader would then have waited out each of its predecessor's slots, and a client that publishes in turn
  would have lost the slots behind those too. Now such a block fails at once.
- **A process without a floor books nothing.** Otherwise a forgotten host that cannot sign would take slots from the one that can.
- **Under consensus, a leader books by pace as well as by turns.** Four turns among four validators are 6.4 s of 400 ms slots, all of which a crash would spend. It now books only those within about 2 s.
- **A keeper has two pages for each key.** The design had one for each epoch, so that a hostile member could fill 64 or more. The first version had a single page, on the argument that slots rise with epochs.
  That was wrong for a fixed set: a thief of the transport key could bar every slot up to 2⁶⁴, and ending the set would not have lifted it. Only the validator file's epoch can be cut short, so it has its own page.
- **A keeper writes its whole file before its first answer, and after any failure.** What it has read may be only in a cache, and a sync that has failed proves nothing when it is repeated.
- **References come from the system, and not from the node's seed,** which a clone of its memory would share. Only rigs use the seed.

## Making the last release refuse

A restored host may run `cc66ecaa`, which must not drop the flag. Each row was tried with that program [M].

| where the flag is | how it is written | what that release does |
| --- | --- | --- |
| a validator file, or an epoch's file | `books_slots` | "unknown field" |
| `AddEpoch` | the key goes in `booking_key`, since protobuf would drop a flag | "a validator's key must be 32 bytes, and is 0" |
| the log, and a checkpoint | a record of kind 21 before the epoch | "a record that only a later version of this program can read", with the folder unchanged |
| an epoch for a follower | bit 1 of the entry's flags | It never takes the epoch, and is not ready. |
| a folder with blocks, after the flag is removed from its validator file | the file's digest | It refuses to start. |

The flag in the epoch's JSON is not enough by itself [R]: that release takes an epoch whose JSON it cannot read for a damaged one, and goes on without it. Its `recover` fails on such a folder, but only after it has
removed the head, so the present `recover` must be run afterwards. That lost no epoch. A folder that has had only plain epochs opens in both.

## What it costs

These are single runs of `scenarios/bookings.toml` [S], with 15% loss, a tenth down, mainnet's stakes and 400 ms slots unless a row says otherwise. Every validator books. No block failed in any run.
The wait is from the leader's last byte until a node has the block.

| run | blocks that waited for a booking | wait at p50 and p99, in ms | the same without bookings | control packets a second from a live node, with and without |
| --- | --- | --- | --- | --- |
| 500 on the clock | 0 of 44 | 70, 188 | 69, 189 | 217, 209 |
| 500 with equal stakes | 0 of 47 | 41, 159 | 41, 160 | 280, 268 |
| 2,000, with 10 kB blocks | 0 of 17 | 64, 151 | not run | 161 |
| 300 in 16 lanes of 50 ms, with 10 kB blocks | 0 of 1,388 | 31, 147 | 31, 149 | 657, 595 |
| 300 under consensus, with listed leaders | 0 of 36 | 68, 188 | not run | 333 |
| the same with named leaders | 36 of 36, by 376 ms in the mean | 450, 694 | 81, 191 | 414, 350 |
| with `ExpectSlot` 400 ms ahead | 20, by 83 ms | 102, 379 | | 415 |
| with `ExpectSlot` 800 ms ahead | 1, by 302 ms | 90, 343 | | 415 |

The runs on the clock with bookings start 3 s earlier, so their last column is not exactly comparable. A leader sent 1.5 to 1.7 requests for each slot that a keeper booked, with one lane.
In 16 lanes one request carried about ten slots.

**An engine that names its leaders must call `ExpectSlot`,** or at this loss each block is over five times as slow. A model had put a booking at 294 ms in the median. It takes two rounds, since 85% of the stake,
less the dead and the lost, is under two thirds, and the first exchange with a keeper also has to learn its clock. Asking everyone twice at once would save a round for twice the traffic, and was not tried.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **B6.** A process that has a floor books all its slots of the next 2 s once one of them is 1 s away, up to 64. If slots follow consensus, it judges that by their recent pace, and books up to four
  turns. It also books a slot when its client expects it, opens it or begins its block.
- **B7.** It first asks the keepers with the top 85% of the stake. It then asks the silent ones again, and 5% more, every 200 ms, or 50 ms among under 100 validators.
  After 2 s the rounds get rarer, unless a block waits.
