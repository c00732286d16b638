# Bug 715: four tips were refused

**Seen** once, among 2,000 overloaded validators with 16 lanes, in a run in which leaders refused 12 blocks of the scripted chain.

**Not reproduced.** By reading, the launcher could draw a refusal that is right in three ways, each of which needs a call that is seconds late:

- It computes the chain's ids ahead, and names them by the clock. A leader that signs its block only after a descendant was named refuses that root, which no real consensus could have had.
- Its word that nothing is final arrives after a cut, and takes back the tips that are still being fetched.
- An older cut arrives after a newer one.

Which of them happened is not known, since the checker took a refusal for a note, without its tip or reason.

**A fault that fits.** In seed 25846804243 of the explorer, a paused node refused four final tips. With its mailbox full, a later root was posted before an earlier `set_last_root`, which then took it back.

**Fix.** Roots have one place of their own in the mailbox, so a process's calls keep their order. Two gRPC calls that overlap still have none, so the guides say to wait for the answer to a root with `last`.
The launcher waited only 30 s for that, and now names no root before it. A refused root fails a run, with its tip and its reason, unless the call failed while the node's clock was wrong.

**Review.** The one place is given out in order, and is held until the packet thread has taken the call. So concurrent callers get one root through in each turn, and a call that is neither polled nor dropped holds up later roots.

**Tests.** `a_root_does_not_overtake_an_earlier_call_that_waits_for_a_place_in_the_mailbox` and `a_refused_root_fails_the_run_with_its_tip_and_its_reason`. The launcher's wait has none, and the run of 2,000 was not repeated.
