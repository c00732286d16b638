# Hostile peers

**The problem.** Signatures and MACs keep false data out, and the first tests showed that. They say
nothing of a peer that keeps to every format and uses up what others need. So each queue, budget and
timer in the protocol was read with one question: who else shares it, and what keeps it alive?

Every suspicion became a test before it became a fix. The figures are those tests', in virtual time,
so the load on the machine does not touch them. Each is one seed.

| attack | before | after |
| --- | --- | --- |
| none: six nodes at 200 Mbit/s, one of which lacks 8 MB | caught up in 1.05 s | 1.09 s |
| one block whose claimed ancestry is 480 sets that nobody signed | not in 30 s | 2.36 s |
| a peer begins blocks, and then answers each request with one shred | not in 28 s | 2.37 s |
| tips that do not exist | 1.62 s; not in 3 s on an earlier commit | 1.89 s |
| unfinished versions on disk after 8 s of false tips | 14, and rising | 4 |
| occasional requests that are served while six peers ask continuously | 0 of 10 | 10 of 10 |
| packets sent while a peer asks for a view 1,000 times | 1,029 | 149 |

## Repair: who goes first

Repair fetched the latest block first. That is right among honest peers, but whoever names the latest block can then use
up the node's whole rate of repair requests. Three cures were weighed, and only the last was built.

- *Walk only under a checked signature.* That stops false tips, but a leader can sign an orphan.
- *Give up on a set after some refusals.* But a rare block, such as the rooted version of an
  equivocated slot, looks just the same until its holder is found.
- *Ask for it last.* A [walk](repair.md) stops at the first set that has failed so often that it looks hopeless, and
  continues only with the request capacity that other walks leave over. Being wrong then costs a little speed, and never
  a block. The hopeless set itself is still asked for in its turn, or an honest walk that had bad luck would wait behind
  the false one.

An answer of one shred used to wipe a set's record of failures, so a drip looked like progress. Now
an answer must bring a fifth of what was asked for.

## Serving: what "light" means

A node serves repair from one burst allowance that all peers share. Half of it was reserved for *light* peers, meaning
those with a short backlog against their own rate limit. But a peer that asks steadily, at any rate up to that limit,
never builds a backlog, so it always counted as light. A peer is now light only while it has had less than an equal
share of all that the node serves, so in the long run the light peers together cannot exceed the node's whole rate.

That served 9 of 10, and the test was written to accept 8. The refusals were not noise. A steady asker becomes light
again whenever its share has refilled, and a few that do so together use up the reserved half. With the occasional
requests sent at each of 20 different moments, 175 of 200 were served. Now the less a peer has had, the more of the
reserved half it may use: 200 of 200 are served, and the steady askers that had the least still get their 13 answers
each. The test demands all ten.

## Lifetimes

Three bugs were one mistake: state was kept for longer, or for less long, than it was needed. Any shred
renewed an unfinished slot, so a trickle kept it for hours. A node forgot a peer's latest probe while that probe was
still recent enough to be accepted again as a replay. A damaged block that had been refetched was forgotten while its
write was still queued, so it was fetched again, and the second copy was mistaken for a losing fork.

The first test of the replayed probes passed without the fix: among three nodes, status requests
keep every peer remembered. Among 2,000 they do not.

## Unverified shreds chose the relay's trees

A relay sends its rebuilt shreds under the view that most shreds from its parents named. Shreds whose [verification was
deferred](hot-path.md#deferred-verification) were counted too, and stayed counted when they proved to be forged. So a
malicious parent could send one valid shred and 254 forged ones, all labelled with the empty view. That view won, and
the relay sent its rebuilt shreds down the wrong trees. A repair request between batches made the node discard the
forgeries before a rebuild could fail, so it never switched to verifying every shred. Not counting unverified shreds
would let a few verified ones outvote a hundred honest ones. Now, once a set's shreds have named a second view, the node
verifies all of them before it counts them. There is a test for each of the two attacks.

## Budgets that counted the wrong thing

A later review found two budgets that a single member could get round. The figures are from the tests in
`starving.rs` and `equivocation.rs`, in virtual time.

**Header requests.** `AskHeaders` was charged as one read, but over a run of small blocks it read 256 slot files, on
the one thread that serves repair. With a disk that takes 1 ms a file, a member without stake that sent 100 such requests a
second kept honest requests from being answered within 300 ms. Charging for the reads afterwards was considered, but
a whole burst is admitted before the first charge lands. A limit of 16 slots was considered too, but it would cut
catching up over small blocks to 16 blocks a round trip. Now a request is charged beforehand for up to 64 slots, and
covers fewer when 128 such reads already wait. Budgets in bytes a second also assume that the disk keeps up, so one
peer may now have only 64 queries waiting. All 10 honest requests are answered in time under either flood.

**Old proofs.** A former leader can make proofs against all its past slots. They were taken at ten a second from
each peer, but honest peers push on what they adopt, so the limit grew with the number of peers. Now one budget of
ten a second covers all peers, and only a proof with good signatures is charged to it. A single budget would let one
leader's flood hide another's equivocation, so a second burst is kept for leaders that have not been convicted
lately. Ten a second is still too much for a slow disk, so old proofs are written one at a time, and a block waits
behind at most one. A proof that is dropped is offered again by any peer that has it.

## Versions that never met

A node showed its peers the end of a completed block only while the slot was live, to spare a node that is catching
up. But the leader chooses when its versions complete, so it could wait until the slot was over. Every completed
block is now shown, at four datagrams a block. Those datagrams are lost in a partition, so a node also shows its
version to any peer whose tip is another version of the same slot.

## Requests that aim at a stranger

Leaders send no waves to a silent address, but repair still answered there. A validator could list a stranger's address
and send its requests from elsewhere. In a test, 7 kB of requests drew 14 MB from one node in 10 s, and every node would
do the same, up to 64 Mbit/s each. Checking a datagram's source would not help, since that can be forged. Challenging
every asker before serving it would add a round trip to each first repair. So an asker is served a one-off allowance,
and is challenged while it uses that up. The same test now draws under 2 MB once, and then under 1 kB a second. An
answer to a leader's probe is not accepted in place of the challenge, because it could be held back until the address
has changed.

Evidence shreds and status polls still go to silent addresses. Each address gets about four shreds for a block of ten
thousand, whatever the size of the cluster, and no node could learn who is silent without probing everyone.

## Searching for garblers that are not there

A set that fails its check searches for garbled shreds as more arrive. A leader can make every set fail, by signing one
wrong payload that it never sends. Sixty such sets cost a node 840 tries and 1,469 ms of CPU time on a busy machine,
where a sound block cost 76 ms. Giving up once the payloads form a codeword would let garblers fake one and escape their
ban. Instead, only 8 sets of a slot search at full speed, which is enough to find the garblers, and the others try once
in 64 shreds. A second secret no longer repeats the decoding if it locates the same payloads. The same block then cost
238 ms, against 53 ms for a sound one.

## Labels and spare shreds

Any member can label a genuine shred as part of an ancestor wave. That made its set count as repaired, so the node did
not relay what it rebuilt, and a trickle of such shreds kept an unfinished block in memory. The label is now believed
only if the node wants a block of that slot.

A spare shred counts as delivered in its relay's score without being authenticated. That was left so. A shred is spare
only once the node has no use for it, and a relay could earn the same score by sending its true shred at that moment.

## Fuzzing

The protocol target runs on the real store, over a file system in memory, so that no model of the
store can hide a disagreement between the two. It manages about 170 inputs a second on a busy
machine. Leaving the cryptography out of the coverage was expected to multiply that. It went from
about 110 to 170, with shorter inputs as well, so the gain is not established, and it was not kept.

It found nothing in the node, and reading found a dozen things. Starvation is not a crash: it takes
hundreds of sets and an honest baseline to see, and the fuzzer's cluster has neither.

## Left alone

Checking a late shred's signature before comparing it with the store would keep forgeries off the
query thread. But a node that restarts would then pay for a check on every set from every peer. Making
probe nonces unguessable would stop a peer from faking a short round trip, but it can already lie about its median round
trip to other validators. Both are in [the threat model](../docs/threat-model.md), with the other limits.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A relay cannot see how fast a slot reaches a leaf, but the map gives its own share of that leaf's shreds. It holds itself to that share of [the pace](../docs/protocol.md#pace), with a burst of 100 ms.

A first wave is at its proper time from 400 ms before its slot to 300 ms after it. Everything else must also fit the budget of its recipient. The budgets for one recipient
at all relays add up to the spare rate and a tenth of the slot rate, with a burst of 50 ms. Leaders divide each budget, and one whose slot is current gets four times as much as another.
