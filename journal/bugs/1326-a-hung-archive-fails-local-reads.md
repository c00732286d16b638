# 1326. A hung archive fails local reads

**Seen** on real processes, by an independent test of the clients. S3 hung, and one client had 264 reads of archived blocks open. Another read the root, four calls at a time, and seven in ten failed with `RESOURCE_EXHAUSTED`. The message blamed calls that were left unread, and none was.

**Cause.** A read takes one of the listener's 256 shared places before it waits for the archive, and counts as stalled after 5 s. A call whose connection has another read open is then refused at once.

**Fix.** A call is refused only if its connection's own place has stalled too, so it waits its turn there while other clients hold all the shared ones. The message names the archive. The cost is that a new connection whose reads all stall gets its first refusal after 5 s, and not at once.

**Test.** `just bugs -k 1326`, which fails without the fix.
