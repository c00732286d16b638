# Epochs

## Epochs that come late

**The problem.** A node judges a slot by the latest epoch that it knows. One that was away over an epoch's start therefore
took blocks and proofs from former leaders, and kept them when the right epoch came: after a restart its tip was a block
that the slot's leader never signed, and it held a proof against an honest leader's slot. A protocol test with four nodes
reproduced both. Yet late epochs cannot simply be refused, since a node that joins or was away must be given past ones.

| rule | why not |
| --- | --- |
| Refuse a first slot that is live or past. | Nobody could join. |
| Take one only while the node is not ready. | A node that missed an epoch goes on reporting that it is ready, so it could never be given that epoch. |
| Refuse if a slot of which the node holds anything changes leader. | Any former leader could sign one block, and keep that node out for good. |
| The same, but count only the root if the epoch began before the process did. | This was the rule at first. It kept what former leaders had sent, and a running node had to be restarted. |
| Require every epoch to name its last slot. | A ledger that changes its validators on demand does not know that slot. |

**The choice** has two parts. An epoch *may* name its last slot, beyond which nothing is accepted, so that a node which
was not told is only behind. Otherwise the epoch runs on, and a late one voids what its leaders did not sign. Only a
rooted block is a reason to refuse it, since no peer can move the root. The price is that a mistaken epoch is caught
only by the rooted chain. The protocol remembers the latest 4,096 rooted slots, so a skipped slot among them does not count.

**What is void.** Everything held was checked against its slot's leader at the time, so it is void exactly when the slot
changes hands, and no signature needs checking again. The store is given the two schedules, not a list of blocks, because
it may hold things that the protocol has forgotten: losers that wait to be pruned, and writes that failed but arrived.

**Crashes and disk faults.** Voiding is durable before the epoch is written, so a crash between the two leaves a node
that lacks the epoch, and never one that has both the epoch and a void block. A failed write is tried again, not given
up, since it may have reached the disk. Until then nothing is accepted for the slots that change hands.

**Order.** Epochs once had to come in order, so one whose write failed could never be added after a later one had been.
An epoch now goes wherever its first slot falls, even before another's last slot: refusing that would make one mistyped
`last_slot` permanent.

## Voiding by signer

**The problem.** What is described above as void, and how it was written, rested on every held block having been checked against its
slot's leader. Blocks that were taken by id or filled in had not been. So an epoch could be refused for a block that agreed with it, and a
block that the leader never signed could outlast the opening of its slot.

**The choice.** Every header [names its signer](ids-and-signers.md), so voiding is a comparison of that key with the slot's leader.
It is made afresh at each start, opening and epoch, so a crash can leave nothing half done. That deleted the two-phase write of an epoch,
the pair of schedules that the store was given, and the time in which nothing was accepted.

| rule for refusing an epoch | why not |
| --- | --- |
| Never refuse one. | A wrong call should get an error. |
| Compare every rooted block in its slots. | A right epoch without a last slot is then refused for the blocks of later epochs that the node has not been given yet. |

So only the first rooted block in its slots is compared.

**What remains.** A node believes what it is told. Past epochs without last slots that are given oldest first can void a rightly signed
block above the root, which must then be fetched again. `kestrel add-epoch` therefore gives its files newest first.

## Entries that validators write themselves

**The problem.** A repeated address, an unusable key, or a key with the same first 8 bytes as any other, even one that
had left long ago, had every node refuse the whole epoch. So one validator could halt the ledger at an epoch's start.

| rule | why not |
| --- | --- |
| Drop both entries of a clash. | Anyone could evict a validator by copying its address. |
| Keep the entry with more stake. | A large validator could evict any smaller one. |
| Keep the one that an earlier epoch lists. | Nodes that hold different earlier epochs would draw different trees. |
| Drop an entry whose key is unusable. | The leaders drawn by stake would differ from those that consensus computes. |

**The choice** is to drop nobody. An address need not be unique, since the MAC says whom a packet is for. A prefix need
not be either, since the MAC also says whom it is from. An unusable key is a member that is always down. Trying the MAC
of every namesake would let one forged packet cost 65,536 of them, so a node tries those that have already sealed a packet,
the one that joined first, and 16 others that the packet's tag picks.

**What remains.** When two entries name one key, nothing in the set says which is the holder's. The first with stake
counts, which is safe if the ledger lists entries in order of registration or asks for proof of possession.

## Lost epochs, and ports that move

**A deleted epoch file** looked like an epoch that was never given. The node believed the leaders of the one before, and
refused the epoch when it came again, since it seemed to change who had led rooted slots. Refusing to start would leave
no way to give the epoch back, and a count of the epochs would not say which is lost. So a separate list holds each epoch's
first slot and digest. The slots of a lost epoch have no leader, and only the very same epoch is taken in its place. The
list is not part of the state, which is rewritten in every slot and must not grow.

**A validator whose port had moved** bound its old one when it started on an empty disk, and a running one stayed where it
was. Unless `bind` is set, a node now opens its listed port 2 s before the epoch that lists it, or as soon as it is given
a late one, and reads the old port too for 4 s, since peers switch by their own clocks.

**Epochs stayed in memory** at first, because an old proof needs its slot's leader. [Old ones are now forgotten](changing-validators.md).
