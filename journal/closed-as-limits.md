# Six bugs that were closed as limits

Each had been answered by an argument or by a line in the manual. A reader who wrote none of those held each against its case. Nothing was built for this page.

| bug | verdict |
| --- | --- |
| 1562 | **No fix on the machine.** [The argument](bugs/1562-a-snapshot-brings-back-the-right-to-sign.md) holds for the case of its script too. A wiped node that is given the floor 0 has the same disk, clock and calls as a new validator that has never signed, and that one must sign. Asking peers what they have seen would narrow the window but not close it, since a signed set may still be on its way. Bookings are that witness, made safe. A lone validator has no peer at all. |
| 1644 | **A fix is left to try.** Its own page names it: a command that stamps the record at once, and the refusal of every bare line. It was rejected only because it ends an edit that the guide prescribes. |
| 3004 | **No fix without a quorum.** A wiped first host that is cut off from its successor is in the same state as a first host that never had a spare. If it stood by, no validator would start while its peers are away. Waiting for a third of the stake to name no later term would narrow it for validators that book, at the cost of their votes in a partition. That is not built. |
| 3006 | **A fix is left to try.** Losing forks are dropped once the root passes them, by promise 5, so no peer may hold the version. Keeping it would need a call that pins a fork. Until then an engine must keep such blocks itself, and serve them from a transport. |
| 3007 | **No fix in the old program,** which is released. A newer folder could carry a mark that 0.2.0's `recover` refuses, once it has a record that 0.2.0 cannot read. That is not built. |
| 3020 | **No fix.** The client is the only source of a slot's leader. A node that is told leader A, and sees two versions that A signed, is in the same state whether or not A truly leads. The proof itself is true of A's key in both cases. |
