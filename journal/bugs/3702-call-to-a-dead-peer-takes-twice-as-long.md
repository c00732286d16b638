# 3702. A call to a dead peer took 19 s after an earlier one had timed out

**Found by** an independent test of the fixes of messages, at `e2cb1930`. The fix of 3259 had brought it.

**How it showed.** The call took 19.4 s, where the last release takes 9.4 s.

**Cause.** It waited for the cancelled call until their connection had been silent for 10 s, and then gave a new handshake 10 s more.

**Fix.** A call takes its connection before it waits for cancelled calls. The end of that connection then ends it as not delivered.

**Tests.** `a_call_behind_a_cancelled_one_ends_when_their_peer_is_taken_for_dead`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** None is known. The same two steps run in the other order.
