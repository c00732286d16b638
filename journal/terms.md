# Terms of the code and the journal

[The glossary](../docs/glossary.md) has the terms that a user needs. The code and these pages use some more.

- **Audit:** The tests in `tests/audit`, which check real processes with a second implementation of the protocol.
- **Beat:** The time for which a busy node lets packets and timers gather, before it handles them together.
- **Breakage:** A patch that breaks the node on purpose, to show that the tests notice.
- **Bulk:** Said of a set that was fetched long after its slot, and so may wait for room on the disk.
- **Capacity:** The bytes of blocks a second that a node thinks the network carries.
- **Common link:** The speed of an ordinary member's link, which sets the pace of a broadcast.
- **Cover:** An id covers the sets of its block and of that block's ancestors, since their ids follow from it by hashes.
- **Delivery:** The share of the shreds sent to a node that reached it.
- **Depth:** The number of feeds between a node and the members.
- **Direct:** Sent by the leader to a member in one hop.
- **Explorer:** A test that runs whole nodes in virtual time, under random calls and faults.
- **Feeder:** The upstream that sends a follower its feed, or the carrier that sends a leaf a stripe.
- **Floor** of a measurement: The least wait, or processor time, that any design would need.
- **Gear:** How a first wave is sent. The *lean* gear has zones, and only as many shreds as seem needed. The *safe* gear sends every shred.
- **Guest:** A peer that is known from a *greeting*, and not from an epoch. Each address that was greeted is a *path* to it.
- **Landmark:** One of up to 32 validators to which every node measures its round trip. Those round trips are its *position*.
- **Launcher:** The program that runs a scenario on real processes.
- **Named root:** A root that the client has given, and that the node may still be fetching.
- **Nonce:** The time in a probe or request, by which a node refuses a replay. A recent one is *fresh*.
- **Partner:** One of eight members that get a node's statuses, and *push* it what it lacks. The node is their *ward*, and chooses them from its *circle*.
- **Probe:** A ping, which shows who is up and how far away. A member whose answer is overdue is *down*.
- **Pulse:** A moment every 100 ms at which a node does whatever is not urgent.
- **Rank:** A member's position in its epoch, by falling stake.
- **Receipt:** A message that tells a peer how many of its datagrams have come.
- **Record:** Every call, event and fault of a run, from which the checker judges it.
- **Report:** What a node adds to its answer to a probe: its position, delivery and suspects.
- **Run:** Several packets that go to one peer together.
- **Signer:** The key that signed a block, or the program that holds that key for a node.
- **Spare rate:** What the common link has left beside the first wave of a full block.
- **Stand-in:** A node that is greeted only to ask it for a block that the usual peers do not send.
- **Suspect:** A relay or head that has lately failed a node. One that two fifths of the stake suspects is *demoted*, and gets no duty.
- **Vet:** To check a bare shred's MAC and sender.
- **Voice:** The mean of a member's shares of the stake and of the keys. A *minority* is an eighth of the voice.
- **Void:** To drop a block that an epoch or an opening turns out to rule out.
