# Steps of the wall clock

## The problem

The protocol's time followed the wall clock forward at once, and after a step back it ran at half speed until the wall
clock caught up. So a clock that was an hour ahead for 2 s disabled a node for two hours, during which it said that it
was ready. It also called 9,000 future slots missing. No scenario stepped a clock, so nothing had shown this.

Reading the code found three more ways in which a wrong clock outlived its correction:

- Nonces never went back, so the peers of a node that had booted on a fast clock refused it, and it never became ready.
- Peers remembered the highest nonces, so a step of under 30 s shut the node out until the true time caught up.
- The store kept only the highest slot led, which barred every slot before it.

## The design

**Monotonic time in the core.** A step changes only `WallOffset`, which is part of the slot clock. Timers and rate
limiters need no handling, now or when more are added. We did not build the two alternatives. Shifting every stored
deadline needs code in each timer. Rebuilding the protocol's state on a step must also deal with writes, queries and
client calls in flight, and would still need the three fixes below.

**Nonces are converted at the wire,** so round trips are timed monotonically and peers see wall time. A server remembers
recent and future nonces one by one, up to a bound, and they do not push timely ones out. The first attempt treated a
future nonce as ordinary once its time had come. It failed: after a 5 s step, those nonces overtook the leader's real
probes in flight, and the leader marked live validators down 62 times in 2 s. A nonce now counts only when it is a second old.
With that alone it was still 46 times, because in virtual time the probes repeated their earlier nonces exactly. Shifting
nonces by a fraction of a millisecond that depends on the offset brought it to 0.

**A step of over 400 ms ends readiness** until a survey of the peers has succeeded. Peers do not answer a node whose clock is
over 30 s out, so such a node stays unready.

**The slots led are a set** of at most 30 ranges. When it is full, a gap below the root is filled first, since nothing can
be published there, and otherwise the narrowest gap. It errs only towards refusing. A slot counts from when it is recorded,
so after a restart a slot that was begun but not signed is refused too.

**`Missing` does not follow a step at once.** The node cannot tell a step away from the true time from a step towards it,
but blocks can: one that arrives by broadcast at the expected time bears the clock out. `deadlines.rs` keeps the old clock
until then. Simply skipping the slots that were jumped over would stop the flood, but would still call the future slots
missing at the normal rate, and leave the real ones unanswered.

The latest block before a step is evidence too: if it was on time by the new clock, that clock is adopted at once.

**Slots that were jumped over wait for the root.** At first they got no verdict at all, which random scenarios showed
(seeds 61, 137 and 169). Reporting them at once would bring the flood back, so they are reported when the root passes them.

## What was run

`crates/protocol/tests/protocol/clocks.rs` steps a clock by 1 s, 5 s, 20 s, an hour and 30 years, each way, for 2 s and for
16 s, and across a boot. In every case the node has the tip, is ready and reports a skipped slot within 5 s of the clock
being right. A node that was running before the step calls no future slot missing. The `clock` fault is tested in the
simulator and on real processes.

A sweep of 54 simulations (20 nodes, 5% loss, steps from 300 ms to 28 years each way, one node rebooting meanwhile) failed
8 times. In each, the clock was set back by 8 s or more, so the node booted before genesis and said at once that it was ready.
A node that holds a block now knows that genesis has passed, and all 54 pass.

## What remains

- A node that boots on a fast clock, or keeps one for over a minute, has no better clock to go by. It calls future slots
  missing, one for each slot that passes.
- Requests still need wall clocks within 30 s of each other. Dropping that, while answering each request only once across
  restarts, needs a challenge from the server, which costs a round trip on first contact.
- A node that boots on an empty disk, with a clock that wrongly shows the last two minutes before genesis, may lead, and
  says that it is ready if the first peer to answer it has no block either. Any earlier time, such as 1970, does not count as a launch.
- A node that has lost its disk cannot know what it signed under a fast clock.
- A step back reopened the slots from before the process began, and a test had a node with a lost disk begin one that it had
  signed. Barring them all would idle a node that booted an hour fast for an hour. They are barred if the step is at most
  4 s, or if the node's tip has reached them. That leaves a slot later than the tip, after a lost disk and a larger step.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A report cannot be taken back, so a node does not at once believe a step of over 400 ms in its wall clock. It reports by the old clock until a block is on time by the new one,
or until 60 s after the last block that was on time by the old one. Without such a block it waits for 2.5 s. Of the slots that a step skips, it reports at most the last 60 s.
