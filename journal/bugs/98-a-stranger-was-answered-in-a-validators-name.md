# 98. A stranger that named a validator's key was answered, whatever the policy

## How it showed

A node that feeds nobody sent a `Cookie` to a stranger whose `Hello` had a validator's public key, and again for each replay of a validator's `Hello`.

## Cause

The fix of bug 34 lets a validator greet any node, to repair. A `Hello` proved nothing of its sender.

## Fix

Beyond the policy, a `Hello` is answered only if it comes from that validator's listed address, where the answer then goes, or if the validator has signed it with a serial
that it has not used. The signature serves a validator that has lost its disk, listens at an old address, and knows none of its peers' present keys.

The validator's own requests are still answered. It is no stranger: the same requests have always been answered to it as a member, and it gets no feed.

## Tests

- `a_node_that_feeds_nobody_does_not_answer_a_stranger_that_names_a_validators_key`
- `a_node_that_feeds_nobody_does_not_answer_a_validators_hello_again`
- `a_validator_replays_from_an_address_that_is_no_longer_listed_among_peers_with_new_keys`, which shows that bug 34 has not come back

## Cost

64 bytes and a signature for each `Hello`, at most 200 checks a second, and four ranges of serials for each validator that has greeted. A flood in validators' names can use up those checks, and so delay a validator that is
not at its listed address (bug 109). A clock that is set back into a range of used serials delays it by at most that step. Whoever is sent a validator's `Hello` can pass it on to each node once.

## Failed tries

None. A MAC in place of the signature was considered and left, since a stalled node may not know the key of the peer that it greets.

## Review

An independent review found that bug 34 had come back. The node kept only a validator's highest serial, which is its wall clock. After one greeting with a clock a year ahead, a validator
that was not at its listed address went unanswered, and so could not replay. The node now keeps four ranges that cover all the used serials. So an old `Hello` that it has never seen may be answered, once.
`a_validator_that_has_moved_replays_whatever_its_clock_showed_at_earlier_greetings` fails without that, and `no_hello_of_a_validator_is_answered_twice_in_whatever_order_they_come` checks the other side.
