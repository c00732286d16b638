# 34. Repair asked only the running epoch's validators, or only the upstreams

## How it showed

Nodes never got blocks that a live peer held. A new validator set never got the last block from those that had just left, so the chain
halted. A sole validator never got its chain back from its members or its follower. Filling in hung if only a member without stake, or an
upstream, had the history. A replay of heights hung if the old epoch's validators had gone, were as far behind, had replaced their transport
keys, or answered the node at a port that it did not know of yet. One replayed packet a second kept a removed validator from its upstreams.
The node said only `BEHIND`.

## Cause

Whom to ask followed from the node's role. A member asked the running epoch's staked members, and a follower its upstreams. A member
became a follower only after 3 s without an authentic packet, and a replayed packet is authentic.

## Fix

The role now decides only whom to ask first (T5).

- A request that has had three setbacks also goes to the other members of every kept epoch, and to guests (`repair/search.rs`). An outsider
  that sends something gets the repeated requests that follow, so a replay does not search afresh at each height.
- A node greets its upstreams for that purpose, whatever its role. If a named block has not come for 3 s, it also greets the addresses in its
  epochs and those from which datagrams come (`follow/stand_ins.rs`). A greeting needs no epoch, and what comes back is checked against ids.
- A node admits a validator that it hears as a guest, for repair alone, whatever its feed policy.
- Only a new shred, the answer to a recent probe or poll, or on the clock a fresh probe or request, counts as hearing a member.
- After 10 s the log and the status (`unserved_slot`) say that nobody sends the block, and what to give the node.

## Tests

All of `replaying.rs`; the three tests of whom a node asks in `stalled_repair.rs`; and the tests of removed validators in `stranded.rs` and
`misled_followers.rs`.

## Cost

No byte of the wire format changes. A stalled node sends up to nine more copies of a request, at most 30 times a second, and a few
greetings a second. It may ask a stranger, who then learns which blocks it lacks. A validator can repair as a guest as well as as a member, from
the guests' budget. Each request that only an outsider can meet first waits for the usual peers to fail once.

## Failed tries

Fresh probes and requests first counted as hearing a member under both schedules. If slots follow consensus, a replayed one can pass for
fresh after a silence (S5), and that kept a node from following again.

## Review

An independent review found three ways to keep a stalled node from a peer that had its block. Each has a test in `replaying.rs`, which failed before it was mended.

- A cookie proves no key, and the first address to claim a key kept it. So a stranger that was greeted claimed the keys of the node's peers, whose own answers were then refused.
  A key now goes to the address with the better standing: a pinned upstream, an upstream, a listed address, and last a mere source address.
- An upstream that was not pinned took over the key of another, even a pinned one, by answering after it. Two upstreams of equal standing now take turns of 5 s.
- Any 64 validators could take all the places for guests that only repair. That limit is gone, so a node may keep one guest for each validator. The status no longer counts them as followers.

`a_validator_replays_from_peers_that_it_has_never_heard_of_and_that_feed_nobody` saw by that count that the greetings end. It now counts the greetings.
`operating::a_node_tells_its_operator_that_no_peer_sends_a_root` is new, and checks `unserved_slot` in the API, the command and the log. The changes to `net.rs` only add
a fault and the source addresses.

By reading, the review found no way to aim more than the `Hello`s at a third party, since a stand-in and a visiting validator must each repeat a secret that went to their address.
What is left: an upstream that is not pinned and has several addresses can take all the turns from another that is not pinned, as in bug 55. A stranger's flood can
use up a node's budget for greetings, or take the turns of other source addresses, and so delay a node that can get its block in no other way.

The fixes of bugs 55 to 57, 98 and 99 have since replaced the standings and the turns.

A second review read the claims and the visitors, and found nothing. The test of peers that feed nobody had come to count greetings, since a visitor is no longer a
follower. It looked 10 s later than before, and now ends when it used to. The audit's dishonest validator passes over only a `Hello` that is exactly right, from a key that it knows.
