# A follower without a client trusts an upstream

## The problem

Once [readiness rested on named roots](ready-and-current.md), a follower that has no consensus client could never be ready or current. Once every epoch had an end, it would also stop
taking blocks. Something has to tell it both, and its operator has to say whom it believes.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| A program beside the follower copies roots and epochs between two gRPC APIs. | Every upstream would have to open its API to its followers, and each follower needs a second process. |
| The upstream pushes signed roots down its feed. | A signature does not show that a root is recent, so a replay would keep a follower current unless clocks agree. Under consensus they need not. |
| The root rides on `Offer`. | A standby is asked only twice a second, and every follower would pay for what few use. |
| The follower asks, over the path that the pinned key already authenticates. | The nonce dates each answer by the follower's own monotonic clock, and the upstream keeps no state. |

The answer carries the root's age, and the follower counts that from its request. So an age only grows on its way down the tiers, and neither a ring of followers nor a delay makes
a root younger. An upstream names no root until one that it was given since its start is on its disk. Being ready is not enough, because a wiped node is ready once the root is connected, a moment before it is written.

An epoch travels in parts of eight validators, which the upstream cuts from its own copy when asked. An extension takes no transfer, since the answer has each epoch's end and digest.
A follower that an epoch makes a member stays its trusted upstreams' guest. Otherwise that epoch would be the last thing that it heard.

## What was seen

In virtual time, on both schedules, and on seven random streams (`trusted_upstreams.rs`):

| case | result |
| --- | --- |
| 8 tiers at 15% loss, 200 slots | No tier stopped being current. |
| 14 tiers with clocks 2.2 s slow, and a validator whose engine stalls | None was current once the validator was not. |
| every answer held up for 6 s | The follower stopped being current, and after a restart never became ready. |
| an epoch of 304 entries, and another that is extended in each of 100 slots, over 3 tiers at 15% loss | All arrived whole, and no tier lacked the running epoch. |

Real processes cover two tiers, a kill and a wipe. The simulator and the explorer have no trusted upstreams, and no epoch of 2,000 validators was sent.
A follower takes no epoch from before its upstream's root, so it cannot name the leaders of the slots that it fetched by id.
