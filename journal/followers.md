# Followers

## The problem

RPC nodes and indexers come by the hundred, and consensus does not know their addresses. Before this, each had to be listed in the epoch as a member
without stake. None of those relays, so 7 validators with 300 of them needed 13 Gbit/s each, and each of them had a voice in reports and acknowledgements.

## The options

| | why not, or why |
| --- | --- |
| Let members without stake relay | The trees would depend on keys that cost nothing, and consensus would still have to list every address. |
| Forward each shred as it arrives | Loss compounds with depth, a follower's rate is set by the leader's, and bare shreds could not be passed on before they are checked. |
| Let followers pull, by repair | It costs a round trip at every hop, and a read of the disk for every set. |
| **Push each whole set, hop by hop** | Each hop mends its own loss, and only verified data is passed on. A hop adds the time of one set, which is 6 ms of a full block. |

Only the last was built. F1 to F7 of [the protocol](../docs/protocol.md#followers) state it.

## What changed on the way

- **A member that is also a guest is two peers.** At first an upstream that the epoch lists kept its member's index. Then a follower sent to the address in its
  validator file, which for a newcomer is years old, and the index changed with the epochs. A pair key of another derivation tells the two roles apart with no
  table at all, and a greeting cannot touch a member because it never looks one up. The price is one more MAC for each packet from such an upstream, and that a
  member needs the upstream's policy to allow it like anyone else.
- **Guests' indices are never reused.** They come from the upper half of the range, so nothing has to be wiped before the next guest comes.
- **The first choice waits for 400 ms.** A feed does not move for distance, and one reordered greeting was enough to hand a follower to a farther upstream for good.
- **A block counts as withheld only if others sent a quarter of it.** With no fault at all, a fifth of the followers' blocks use some repair: sets reach a validator out of
  order, so a follower asks for one that is about to come. Those shreds are 0.3% of what it uses.
- **Whole shreds are enough.** A feed takes 260 Mbit/s, so a gigabit link carries three, and five tiers hold 300 followers.
