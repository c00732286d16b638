# Hostile peers

**The problem.** Signatures and MACs keep false data out, and the first tests showed that. They say
nothing of a peer that keeps to every format and uses up what others need. So each queue, budget and
timer in the protocol was read with one question: who else shares it, and what keeps it alive?

Every suspicion became a test before it became a fix. The figures are those tests', in virtual time,
so the load on the machine does not touch them. Each is one seed.

| attack | before | after |
| --- | --- | --- |
| none: six nodes at 200 Mbit/s, one of which lacks 8 MB | caught up in 1.05 s | 1.09 s |
| one orphan on 480 sets that nobody signed | not in 30 s | 2.36 s |
| blocks begun, and then dripped a shred to each request | not in 28 s | 2.37 s |
| tips that do not exist | 1.62 s; not in 3 s on an earlier commit | 1.89 s |
| unfinished versions on disk after 8 s of false tips | 14, and rising | 4 |
| modest requests served beside six steady askers | 0 of 10 | 10 of 10 |
| packets sent while a peer asks for a view 1,000 times | 1,029 | 149 |

## Repair: who goes first

Repair went latest first, which is right among honest peers, and lets whoever names the latest thing
take the whole pace. Three cures were weighed, and only the last was built.

- *Walk only under a checked signature.* That stops false tips, but a leader can sign an orphan.
- *Give up on a set after some refusals.* But a rare block, such as the rooted version of an
  equivocated slot, looks just the same until its holder is found.
- *Ask for it last.* A walk stops at its first hopeless set, and goes on only with the capacity that
  is left over. Being wrong then costs a little speed, and never a block. The hopeless set itself is
  still asked for in its turn, or an honest walk that had bad luck would wait behind the false one.

An answer of one shred used to wipe a set's record of failures, so a drip looked like progress. Now
an answer must bring a fifth of what was asked for.

## Serving: what "light" means

Half of the common burst was kept for peers with a short backlog. A steady asker never has one, at
any rate up to its own limit. Lightness is now measured against an equal share of all that is
served, so the light together cannot pass the whole in the long run.

That served 9 of 10, and the test was written to accept 8. The refusals were not noise. A steady asker
turns light again each time that its share comes round, and a few that do so together fill the half
that is kept. Over the 20 moments at which the modest could ask, 175 of 200 were served. Now the
lighter an asker is, the further into that half it may go: 200 of 200 are served, and the steady askers
that had the least still get their 13 answers each. The test demands all ten.

## Lifetimes

Three bugs were one mistake: state that outlived, or did not outlive, what it stood for. Any shred
renewed an unfinished slot, so a trickle kept it for hours. A prober was forgotten sooner than its
probes could be replayed. A block being mended was forgotten while its write was still queued, was
fetched again, and its second copy was taken for a loser.

The first test of the replayed probes passed without the fix: among three nodes, status requests
keep every peer remembered. Among 2,000 they do not.

## A vote that was taken on trust

A relay sends its rebuilt shreds under the view that most shreds from its parents named. Shreds taken
on trust had a vote in that, and kept it when they proved false. So one parent, with one genuine shred
under the empty view and 254 false ones, sent a relay's debts down the wrong trees; a request between
batches cleared them away without making the node wary. Giving them no vote would let a few checked
shreds outvote a hundred honest ones. Now a set that has come under a second view has all its shreds
checked, and only then do they vote. There is a test for each of the two.

## Budgets that counted the wrong thing

A later review found two budgets that a single member could get round. The figures are from the tests in
`starving.rs` and `equivocation.rs`, in virtual time.

**Header requests.** `AskHeaders` was charged as one read, but over a run of small blocks it read 256 slot files, on
the one thread that serves repair. With a disk that takes 1 ms a file, a follower that sent 100 such requests a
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
probe nonces unguessable would stop a peer from faking a short round trip, but it can already lie
about its remoteness. Both are in [the threat model](../docs/threat-model.md), with the other limits.
