# 109. A flood in a validator's name keeps a stalled validator from being answered

## How it showed

This bug is fixed for a validator that knows its peers' transport keys, and open for one that does not. A review of the fixes of bugs 57 and 98 found it. A validator that had lost its disk, among peers with new transport keys, did not replay in 10 s while a stranger
sent those peers `Hello`s from its listed address. One that had moved was kept out by `Hello`s that only named its key.

## Cause

A `Hello` cannot be told from a forged one without checking its signature. So the forged ones use up the validators' budget for cookies, or the 200 signature checks a second.

## Fix

A validator that greets one which it lists puts a tag into the `Hello`, under the pair key that both have already. That is checked without any budget. `Hello`s that a validator
has tagged or signed have their own budget for cookies and key agreements, and the cookie says which budget its `Join` draws on.

For a validator that can only sign, a network that has lately sent a forgery leaves half of the burst of signature checks to others. So a flood must come from the validator's own
IP address, or from a new one for nearly every check.

## What is left

A validator that knows none of its peers' present keys shares no secret with them. They can tell its `Hello` from a forged one only by the signature, or by answering both, and seeing which cookie comes back.
The first is bounded by their CPU. The second answers strangers against the policy (bug 98), and with more than the 2% of the link that the threat model allows. So a flood with forged source addresses still
competes with it: for 200 checks a second if it has moved, and otherwise for about 5,000 cookies a second on a gigabit link.

The filter threads do not look at the tag. A flood that outruns the packet thread costs a tagged `Hello`, and its `Join`, the same share as any stranger's greeting.

## Tests

- `forged_hellos_do_not_delay_a_stalled_validator_that_knows_its_peers_keys`
- `a_flood_from_another_network_does_not_delay_a_stalled_validator_that_has_moved`
- `a_tagged_hello_is_answered_once_and_only_by_the_validator_that_it_is_for`

`a_flood_that_forges_a_validators_address_does_not_delay_a_stalled_validator` and `a_flood_in_a_validators_name_does_not_delay_a_stalled_validator_that_has_moved` are unchanged, and are still expected to fail.

## Cost

One more MAC for a `Hello` in a validator's name, and up to four more for a `Join`. The 2% of the link are now three budgets, so each is a third smaller, and there can be 600 key agreements a second where there were 400.
The networks of up to 2,000 forgeries are remembered.

## Failed tries

These were thought through, and not built. A budget for each validator fails to a flood in the stalled one's name. A queue from which `Hello`s are drawn at random would pass both open tests, whose
floods are short bursts, but gives no better odds than now under a steady one. A proof of work that a stalled node can afford costs a stranger less than one core to outbid. If peers sent their keys unasked,
a stranger could send the validator false ones.

## Review

An independent tester attacked the fix on real processes, and reviewed the changed tests. All are as strict as before, but no golden vector pinned an untagged `Hello` any more. `hello_without_a_tag` now does.
