# The limits of evidence, held against their cases

Eight bugs had been closed as limits. A second reader, who wrote none of the arguments, asked of each whether the node in its case had the room and the time to keep the evidence.

| bug | verdict |
| --- | --- |
| 931, 1497 | The argument did not cover the case. Fixed; a lone version beyond the ration stays a limit. |
| 86, 321, 1498, 3001 | The argument holds. |
| 709 | It holds for the length of a sync. The rest of the second is a trade-off, and not a proof. |
| 1393 | It holds, but for last sets. |

## 931 and 1497: sets beyond the ration

The argument is that a key can sign without end, so a bounded node must forget some *first* versions. That is right. But in the case the node held *both* versions for ten seconds, with an idle disk, and never compared them.
Two conflicting sets are not one more set: they convict their signer, and no honest leader makes any. So they get a ration of their own, of 256 pairs and one more every ten minutes. A key that spends it has left 256 convictions on the disk.

Writing the proof at once was weighed. It would break the rule that no proof is made while the client may be about to name another leader. Two witnesses go the usual way, and survive a restart as well.

What stays is one version beyond the ration, then a restart or 8,192 further sets, and then the other. A hostile member can also put 256 other sets in the same slot, beyond which the search does not look.

## 86: a full disk

The node gets one set on a full disk, and is stopped before room is made. It had the time, and no room but the reserve. The reserve is how a full disk prunes and frees itself, and a leader who could spend it would stop the node for good.
Any fixed room of its own only moves the bound, since slots keep coming. The client is told by `evidence_unsaved`, and the version is never completed. The argument holds.

## 709: a crash just after a set

A node that dies before a sync has ended has the disk of one that was sent nothing. That proves a window of some milliseconds. The window is up to 1 s, because a witness waits for the next block's sync or for two sweeps.
So in the script the node may have had the time. Closing the gap costs a sync for each set, which is 150 a second, or a timer that syncs an idle disk. Neither was built: the signer does not choose when a node crashes, and no completed version is concerned.

One thing should be plain. `StreamBytes` gives a set before its witness is durable. So a client can have been given *bytes* of one version, and after a crash the whole of another, without a proof. Only delaying each piece by a sync would end that.

## 1393: an archive that hangs

Without the archived block, a replayed set and a set of a second version are the same to the node. Keeping both lets one member copy the history to the local disk, as the failed try showed. That holds.

It does not hold for a block's last set, whose id the local index has. Those wait with the others, since every comparison goes through one budget and one query that may read the archive. A query that reads only the index would save them, at twenty a second for each peer.
It was not built. It needs a hung archive, over 256 second versions of archived slots, and a kill, and the node then has the first 256 of that burst on its disk.

## 321: witnesses that wait for room

The disk has room, but the operator's limit does not, and going over it was the bug. Only the witnesses of fetched sets and retries wait. No such block is complete before its last witness is durable, and a final one is fetched again after a crash.
The limit gives way at a stop, when the archive fails, and before any would be dropped. The argument holds.

## 1498: a proof without its epoch

Room and time are not what is lacking. The node gets the same packets from an honest holder and from a member that has made the key up, and it keeps and spreads proofs for ever. The failed try showed that a ration for each member is spent by honest nodes on passing the false ones on.
The node takes the proof from one peer as soon as its client gives it the epoch. The argument holds.

## 3001: sets 0 and 5 of two versions

A header names only the set before it. Sets 0 and 5 of two versions are, to anyone without sets 1 to 4, just what an honest leader's block looks like after loss. A node that reported them would accuse honest leaders.
Only a header that committed to its whole prefix would show more, which is another wire format. Neither version can be completed without the sets that give the proof. The argument holds.

## Two leads in the store

Both came from independent readings of the code, and both were true.

- **A header hid a shred.** Among fresh entries the longer witness stayed. Once a checkpoint had taken the shred, a later header of its set counted as newer, and a merge dropped the shred for good. Lookups and merges now follow one rule.
  The test is `a_header_hides_no_shred_that_a_checkpoint_has_taken`.
- **A failed read passed for no witness.** A comparison then found nothing against the rooted block, and ended the slot's turns until a restart. Such a comparison now counts as partial.
  The tests are `a_witness_that_cannot_be_read_while_its_slot_is_rooted_is_compared_later` and `witnesses_that_cannot_be_read_do_not_pass_for_none`.
