# An idle member missed a small block

An independent test of networks found this. After a pause, a block of 200 bytes needed repair at a member without stake that had lost all its shreds.

**Cause.** Only a ward could rouse an idle node, and a member that is nobody's partner has none.

**Fix.** A node that sees the first block after a pause sends its whole circle one status, and keeps the first set for 900 ms.
A first attempt let probes rouse a node. Idle nodes probe too, so their traffic more than doubled.

**Test.** `a_member_without_stake_is_pushed_the_first_block_after_a_pause`.

**Cost.** About 64 packets a node after each pause. Their recipients count them as unsolicited.
