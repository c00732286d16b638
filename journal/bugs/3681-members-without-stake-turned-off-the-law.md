# 3681. Honest members without stake turned off a leader's law

**Found** by an independent test of the fix of 3406, which had brought it.

**Cause.** Fewer than three receipts count only with a third of the voice, or if they come from every peer. Receipts without stake had ceased to count, but their senders were still among "every peer".

**Fix.** Only peers with stake are.

**Tests.** `members_without_stake_do_not_silence_the_only_peer_that_has_some`, and `cases/limits/3681_…`.
