# 57. A flood of greetings made a follower's filter drop its own feed

## How it showed

With 1,500 greetings between two turns, the filter passed 1 of 100 fed shreds. A flood at its peers also kept a stalled validator from getting any cookie.

## Cause

The filter took an upstream for any guest, so its packets shared 512 places with strangers' greetings. One budget for cookies served strangers and validators alike.

## Fix

Each sender has a `Precedence`, and the filter has a limit for each: 512 waiting datagrams for strangers, 768 for validators that greet the node, 1,024 for listed followers,
and 6,144 for the guests that the node has itself greeted and for the cookies that answer its `Hello`s. Members still have the last 2,048 places to themselves.
Validators at their listed addresses have their own budget for cookies and key agreements.

## Tests

- `a_strangers_greetings_do_not_crowd_out_a_followers_feed`, which now also sends a cookie and a validator's `Hello`
- `a_flood_of_greetings_at_its_peers_does_not_delay_a_stalled_validator`

## Cost

Each of the two budgets has 1% of the link, where there was one of 2%. A flood that forges a validator's listed address, or comes from a validator, still competes with the
validators' greetings. Junk from many addresses still takes the turns of source addresses that a stalled node does not know.

## Failed tries

None.

## Review

An independent review showed by tests that a flood which forges a validator's address, or names its key, keeps a stalled validator out. That is bug 109. The filter's test only lost its mark and gained a check.
