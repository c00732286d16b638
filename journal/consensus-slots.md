# Slots that follow consensus

## The problem

One wall-clock slot was a block's name, the right to sign it, and its timer. Under Commonware's simplex with view = slot,
four nodes finalized 2.5 blocks a second, and nothing at all after a 15 s halt, because every view's slot was over.

## What replaces each job of the clock

This section is the first design; [the next](#three-choices-that-were-reversed) says what changed. The parts of the protocol ask one `Schedule` when a slot starts, ends and is live. It answers from the clock, or from a
table of the slots that the client has opened. Most of the options below were weighed on paper, and were not built.

| the clock's job | chosen | rejected, and why |
| --- | --- | --- |
| Timing a slot | From its opening, and again from its first shred while it is the latest slot. | From the opening alone: a node that has waited an hour in a view would drop the block as late. |
| Refusing early shreds | They wait unchecked, and the sender with most packets loses its oldest. | Trying every validator's key on them: 2,000 signature checks for one packet. A fixed share for each sender: a large relay's honest packets exceed it. |
| Naming the leader of an old slot | An id from the client stands in for the signature. | Asking the client: an engine that skips views on a certificate may never learn their leaders. Putting the leader in the header: a new format, and the signer would only be vouching for itself. |
| Never signing twice | Only rising slots, above the disk's record and the client's word. | Storing the client's word: not needed, since the first signed slot records a higher floor. |
| Judging a request's freshness | By the asker's own highest nonce. | A window of an hour: replays would be good for an hour after each restart. A handshake: a round trip before each first repair request. |
| Budgeting relays | One budget for each leader. | One for each slot: at 100 slots a second, a leader's live slots would add up to many links. |
| Giving time to probe and announce a map | The default map, unless probes are fresh and the map costs less than the block. | A map for every slot: at 2,000 validators its announcement is about 7 MB, seventy times a 100 kB block. |

An awaited id covers only its own block, and only in a slot that has started. Otherwise a hostile proposer could name an
unsigned block of a coming slot, and that slot's honest leader would find it stored and refuse to sign.

Exploring found three faults, all mended:

- A node whose engine rooted a block before opening its slot repaired the block, although its shreds were waiting or on
  their way. It now traces the sets' ids at once, checks those shreds by them, and asks for shreds only at the usual time.
- The report of a missing slot counted from the slot's first shred, so one slow shred put it past 3 s.
- A process gave no verdict on the slots before the first one that it opened or rooted.

It also found a limit that stays. With openings spread over 1.5 s and leaders not known ahead, the nodes that opened
early needed repair, because their relays had not opened yet. A relay that passed shreds on unchecked would let any
validator flood the cluster. The checker therefore does not hold a block to the 1 s promise if over a tenth of the nodes
opened its slot more than 500 ms after its last shred.

The clock's behaviour did not change: three scenarios (`promise`, `forks-and-restarts` and `rough-links`, at 30 to 150
nodes) gave the same 47,854 recorded events, byte for byte, before and after.

## Three choices that were reversed

Use outside the tests' own patterns showed three rows of that table to be wrong.

**An id stood in for the signature,** so a node could store and serve a true block under a forged one. Each header now
[names its signer](ids-and-signers.md), and the id stands in only for knowing who leads. Letting any id from the client override a known
leader was rejected, since a made-up proposal would then complete. Only a root does that.

**The floor was not stored,** on the reasoning that the first signed slot records a higher one. A node that was restored from a backup,
given its floor and then restarted had only the old record, and signed a slot twice. The floor is now on disk before the call returns.

**Skipped slots existed.** Each had a timer and a verdict, so an engine that numbers its slots `height × 2¹⁶ + round` paid for the gaps.
Now only opened slots are stored, and a skipped one takes its times from the next that was opened. Naming a root opens nothing. An
opening passes only the slots below it, so one that is mistakenly far ahead does not make the node deaf to those opened afterwards.

One guess was wrong: that a slot which is opened at or below the root needs no verdict. In 3 of 300 random scenarios an engine opened
a slot after it had rooted past it, and waited. Such a slot is now reported missing at once, if the rooted chain skips it.

Gaps had another cost. A list of leaders covers every slot of every gap, so a listed leader could sign twice in slots that never
existed. In a test it added 600 proofs in a minute in which one slot was opened, and every node keeps each proof for ever. A node now takes a proof only
for a slot that is live, was opened, or has a block. The price is that a node which was away never gets the proof of a slot that it neither opens nor
has a block of. The other choice was to forbid a list of leaders with a numbering that has gaps, which nothing could have enforced.

## What it costs

If leaders are not known ahead, a leader usually has no fresh probes. Its first wave then sends every shred down trees
drawn by stake alone, with no zones, and dead relays are left to the later waves. Listing the leaders restores the probes.

In `scenarios/consensus-slots.toml` (50 nodes, 100 kB every 10 ms, 15% loss, a tenth down for a time, a minute's halt), the
p99 wait was 161 ms after the last byte, against 129 ms for one direct packet, with no repair and 2.57 bytes sent for each byte.

`promise.toml` at 300 nodes and 8 slots, with openings spread over 100 ms, shows what unknown leaders cost:

| schedule | p50, ms | p99, ms | bytes sent for each byte |
| --- | --- | --- | --- |
| the clock | 46 | 219 | 1.90 |
| consensus, leaders listed | 47 | 242 | 1.90 |
| consensus, leaders not known ahead | 110 | 242 | 2.72 |

## Under simplex

`examples/simplex` runs four processes on loopback. These runs took 4 s each, in pairs, on a 32-core machine whose
processors and disk were shared with other builds and tests.

| finalized each second | 1 | 2 | 3 | 4 | 5 | 6 | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 kB blocks, synced | 117 | 38 | 100 | 109 | 94 | 103 | 101 |
| bare digests | 183 | 147 | 192 | 211 | 185 | 147 | 184 |

With the node's turn at 1 ms, five earlier pairs had medians of 79 and 171, so the example sets it to 0.1 ms. Recording a
leader's slot on disk as it is opened, before its block is begun, gained nothing that could be measured, and was dropped.

With 8 MB blocks and 15% loss it finalizes 3 to 5 blocks a second. Eight new blocks took about 6 s after a validator was
killed, whose views each time out after 2 s, and about 2 s after a halt of 15 s.

When the example was given epochs, six pairs of 4 s were run with the code from before and after. The machine's load changed a great deal
meanwhile, and no difference shows through that.

| finalized each second | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 54 | 40 | 53 | 169 | 124 | 101 |
| after | 32 | 43 | 52 | 126 | 96 | 139 |

A new validator set, a late joiner and a wiped disk needed no change to the API. The glue grew from 93 lines of code to 122, which misses
the aim of about 100. Some 40 more start the node and read its events. With `await_proposal` and `rooted_chain` in the library, the glue came down to
105 lines, and about 45 outside it.

After signers, followers and the forgetting of epochs were added, 26 more pairs compared `93b7f08` with `ed08196`, at loads of 30 to 100. The medians were 69
blocks a second before and 71 after, but the newer code was the slower in 19 pairs, and the median of the pairs' ratios was 0.94. Single runs ranged from 19 to 171, so a loss of a few
percent is possible, and needs a quiet machine to settle.

## Replaying heights

`cargo run --release -p kestrel-api --example sync` replays 300 blocks of 100 kB, one at a time, at a node that has just started. The
aim is 50 a second. The machine has 32 cores, and was shared.

| blocks a second, with the wait at the start | runs | library | gRPC |
| --- | --- | --- | --- |
| load about 35, data in memory | 3 | 54 to 56 | 72 to 79 |
| load about 25, data on ext4 | 1 | 54 | 77 |
| load over 115, data in memory | 4 | 33 to 40 | 41 to 64 |
| later, in the dev profile: load about 32, data on ext4 | 3 | 52 to 54 | 46 to 68 |
| the same, load 48 to 60 | 5 | 35 to 51 | 40 to 58 |
| the same, load 60 to 95, data in memory | 3 | 50 to 52 | 62 to 68 |

Timed one by one, nearly every block took 7 to 10 ms either way. The library's figure is lower because its first two blocks took 1.3 s each,
and only the first of gRPC's did. A round of repair now begins at once when the client names a block, and not 3 ms later. On a machine that ran nothing else, five runs at `a08209c` then gave 54 to 61 blocks a
second through the library, and 64 to 80 through gRPC. No round is scheduled for the moment at which a peer's tip becomes old enough to show that a broadcast is over, so a
block that is named just before then waits its whole 1.3 s.

## What a replay remembers

A replay reports as missing only slots that were opened since the node started. The node remembers 131,072 runs of them, and as many that you opened behind the root.
Lanes share that, down to 8,192 each, and slots that you open without gaps, or with equal ones, take few runs.
Those after a lane's root are always kept. A replay that needs a forgotten one fails with `OUT_OF_RANGE`.
