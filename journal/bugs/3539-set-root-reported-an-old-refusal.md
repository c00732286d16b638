# 3539. `set-root` reported the refusal of an earlier try

**Found** by an independent test of the clients.

**Cause.** A burst in another lane cut the command's subscription off. It subscribed again with a replay, which had the `root_refused` of an earlier try.

**Fix.** After a cut-off it subscribes to live events, names the cut again without `last`, and goes by that. So if someone else took the cut back in that very gap, it is named again.

**Test.** `bursts::set_root_does_not_take_the_refusal_of_an_earlier_try_for_its_own`.
