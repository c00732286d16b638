# 60. Each status request walked every proof

## How it showed

With 500,000 proofs, one status request kept the packet thread busy for 24 ms or more.

## Cause

Two of the proofs on offer were drawn from all that the asker lacked, and each was looked for in the asker's list.

## Fix

They are drawn from the latest 128 that it lacks. If there are more, one is the first after a random slot. The asker's list is searched by bisection.
None is looked for while the budgets have no room to send one.

## Tests

`a_status_request_costs_about_the_same_however_many_proofs_a_node_has`, in `costly_datagrams.rs`. It compared times, and allowed 50 times as much
for 500,000 proofs as for 200. It now counts the proofs that the worst of 1,000 requests looks at, and allows twice as many. It replaces a unit test of the
server, which asserted that the draw looks at every proof.

`a_flood_of_status_requests_does_not_make_a_node_go_through_its_proofs_for_each` has that unit test's name, load and bound, and sends its requests as packets.

## Cost

One more counter, `ProofsSearched`.

## Failed tries

None.

## Review

An independent review checked the changed tests. The new one counts each proof that is looked at, and its bound is tighter. The removed unit test also asserted
that 1,000 requests at one instant look at under 10,000 proofs. That no longer holds, since the draw is now made before the budget is asked. But no request looks at more than a few hundred.
The budget is now asked first, and that bound is back.
A second review read the restored test, and the order of the budget and the search, and found no fault.
