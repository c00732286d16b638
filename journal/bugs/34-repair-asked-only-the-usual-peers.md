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
