# Bug 2403: a busy node that catches up is late for a block now and then (open)

- **Seen:** The test of a node that returns with 22% of a core failed at `0da7b3c7`. One of its 37 live blocks from others came after 1.7 s, about when repair would bring it.
- **It is not new.** Of twelve seeds, two had a late block at that commit, and two at `9739ceb6`, on wire format 6. In one of the latter, a block that the busy node led reached nobody. The test's one seed had been lucky.
- **Cause:** On one seed under the control law, repair doubled by the clock while the socket dropped over half of each block, and reached 470 Mbit/s before the node had a grant. The pushes that it needed were dropped too.
- **Tests:** The test is now two, with the same scenario and bounds. The one for lateness runs those twelve seeds, and is marked.
  The one for the pace of catching up is lucky too: its bound of 16 blocks is missed on three of the twelve seeds, and was on five.
