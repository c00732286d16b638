# 882. A restart forgot a version that came before its epoch

**Seen** as the remainder of bug 880.

**Cause.** Nothing says whose signature counts in such a slot, so its shreds waited in memory only.

**Fix.** They are written as witnesses, within the ration for slots that a key is not known to have led. The epoch may add the signer, so the sender's ration pays for a key without stake.
No proof is made of them until the leader is known, or the node holds two blocks of that signer. An earlier attempt lacked that rule, and was undone because it kept proofs against former leaders.

**Tests.** `a_version_that_comes_before_its_epoch_survives_a_restart`, which was expected to fail, `a_leader_that_a_late_epoch_adds_is_convicted_by_what_came_before_a_restart` and `made_up_keys_share_their_senders_ration_of_witnesses_without_an_epoch`.

**Cost.** A node without the running epoch checks and writes up to 256 shreds for each member. Beyond that they wait in memory, as before.
