# 3800. An overtaken datagram had a message delivered twice

**Found by** an independent test of the second fix of [bug 3019](3019-undelivered-messages-lacked-their-mark.md), which brought it. No release has it.

**How it showed.** A datagram was late. The next had a message, which the receiver delivered just before it crashed. The late one then met the new process, and the message came again, or its call was marked as not delivered.
Jitter of 30 ms was enough, with restarts of 40 ms.

**Cause.** The caller took all that had left after the datagram which a reset names for undelivered. That assumed that no datagram is late by as long as a restart takes, and restarts are much quicker than was guessed.

**Fix.** A reset also has its process's age, which shows a time at which the old process was gone, whatever the path has done. Only a body that was written after that is sent again (`messages/src/resets.rs`).

**Tests.** `datagrams_that_may_have_overtaken_the_one_that_drew_a_reset_are_in_doubt`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A message that is written within one way of the restart stays in doubt.

**What is still assumed.** Three cases have no restart to go by: an address that moves between two live hosts with one transport key, a live peer whose closing was lost, and a reset of an earlier release. There, no datagram may be overtaken across the change, as before.
