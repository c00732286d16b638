# Readiness as a continuing condition

**The problem.** A node used to become ready once, when its tip reached the median of up to nine peers' tips. That went
wrong in four ways, each reproduced at `0feb51d`:

- It stayed ready after a pause, or after all its peers had gone, and said `NOT_FOUND` of finalized blocks.
- Three of seven nodes that restarted on empty disks heard each other first, and vouched for an empty chain.
- It counted heads. Three validators with 99.98% of the stake could not restart while seven tiny ones were down.
- For the same reason, ten quick liars with 30% of the stake could make a node ready too soon, or never.

Of the 14 tests in `crates/protocol/tests/protocol/readiness.rs`, 13 fail on that commit when its one flag stands in for
the new queries. All 14 pass now, with `NET_SEED` from 0 to 12.

**The choice.** One state machine (`readiness.rs`), fed by surveys of peers' tips (`survey.rs`). Requirements D4 to D6 in
[the specification](../docs/protocol.md) have the rules. These are the reasons for them.

| option | why not |
| --- | --- |
| Require answers from a majority of the stake. | The largest tenth of the validators hold about 70%, and the promise allows them to be down. |
| Require a majority of the heads. | That was the old halt. So a node needs either, and weighs whoever answers by stake. |
| Believe only peers that are ready. | A cluster that restarts at once has none. Without such peers a node must hear two thirds, and fetch the best tip that anyone names. |
| Ask every validator. | That is 2,000 requests for each survey. A sample of about 128 always includes the large ones. |
| Survey periodically, even when all is well. | This was built first, and failed the test that holds an idle node to 4.2 packets a second. A ready node now surveys only when its ordinary polls give it cause. |
| Refuse to lead whenever the node is not ready. | A partition or a lossy spell would become a halt. A block on a stale parent is only a fork that loses, and consensus chooses the parent. So only the first readiness gates leading. |
| Say `NOT_FOUND` whenever the node is ready. | Readiness is an estimate, and consensus may yet finalize a block that this node never saw. Only the root is proof, so a wrong estimate can no longer cause a wrong answer. |

**What it cannot do.** A node cannot tell validators that are down from validators that it cannot reach. So the bound on
liars is a third of the stake that *answers*. While the largest tenth are silent, that is about a tenth of all stake. A
node that is cut off together with most of the heads believes them, however little stake they have. Above 32 validators
the shares are estimates, so liars that are just under a third can sway a survey now and then; that was not measured.

**A defect that surveys uncovered.** A survey brings several tips at once. Repair checked its limit of four versions
when it sent a request, so requests that were under way together overshot it: a test found five. The limit is now
applied again when a version's first shred arrives.

**Where readiness meets epochs and clocks.** A review found four more cases in which a node that was behind said that it was
ready, and each now has a test. Its epoch had ended or was lost, so that it refused every block. A late epoch had just voided
its tip. It lacked the finalized block, but held a later block of another fork. Or it held a block that it had signed under a
fast clock, so that no peer seemed to be ahead and it fetched nobody's tip; tips are now compared among the live slots only.

**An old root that looked new.** Seed 31000464 of the explorer restarts 21 of 22 nodes on empty disks, with slots that follow
consensus. One node's survey found no chain, and it said that it was ready although its client had named a root. A lacking
root counted only once it was overdue, which is timed from the node's own opening of the slot, and the client had just opened
every slot again. Now a node becomes ready only after connecting the roots that were named when a survey first came out in its
favour. Waiting for every named root was rejected, since a node whose roots always precede their blocks would never be ready.

## The literal rule

**The problem.** Three rules stood between a named root and readiness: an *overdue* root, the roots named before a survey came out
well, and the survey itself. Under consensus they could also deadlock. A restarted validator of `examples/simplex` waited to be ready
before it started its engine, and could catch up only once the engine named a root. It finalized 806 blocks while its peers finalized 4,589.

**The choice** is the rule that was rejected above: a node is not ready while any named root is unconnected. Under consensus that
replaces the survey too, since the engine knows better than any peer's tip how far the chain has got. The clock keeps its survey.

**The price** is that readiness flaps at a node whose roots outrun its blocks. That is harmless because, under consensus, leading no
longer depends on readiness (on the clock it did harm: [bug 46](bugs/46-a-node-that-lacked-only-its-root-never-led.md)), and the log leaves out the short spells. A mistyped root would hold a node back for ever. Until [bug 93](bugs/93-a-stale-majority-denies-a-true-root.md), one that no peer
showed for 3 s was given up once the client has rooted an earlier block. At first that block had to be the very last one named, which it
never is at a node whose roots outrun its blocks. And the 3 s could pass while repair was paused, so peers must now have been asked in vain.

## Resuming a subscription

A subscriber resumes from its last root, and lost two kinds of events about earlier slots. Proofs can come at any time.
The node does not know when the subscriber left, so the replay now gives every older proof. A slot that the root had
skipped was reported missing up to 2.6 s after its start, which could be after the root. It is now reported before.

The first form of that reported every slot below the root, and nine audit tests failed: a dishonest leader can sign 1.5 s
early, so slots that were still running were called missing. Those now wait for their time, and the replay reaches back
1.5 s for them.
