# 3703. A new transport key cut a validator off from those that had once followed it

**Found by** an independent test of the fixes of messages, at `e2cb1930`. The fix of 3261 had brought it.

**How it showed.** No message passed either way between two running validators, until the former follower was restarted.

**Cause.** An entry counted for nothing while any neighbour had its `key`. An upstream stays a neighbour for as long as its key is known, so the validator's own former transport key held its name for good.

**Fix.** Only a neighbour that is attached keeps a name: a follower with a lease, or an upstream that answers now.

**Tests.** `a_validator_with_a_new_transport_key_and_one_that_once_followed_it_call_each_other`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** The remainder of 3261 now covers an upstream that is silent or is not being asked: meanwhile its name belongs to an entry that lists it.
