# 3204. Messages that waited for a slow link failed after a minute

**Found by** an independent check of a record of clients' requests, at `c58a1831`.

**How it showed.** Of 250 messages of 64 KiB on 2 Mbit/s, a third failed after 70 s.

**Cause.** Each step of a short message had 60 s, which also ran while it waited behind the sender's others.

**Fix.** A step fails once nothing has come on its connection for 60 s, or after 10 minutes, which bounds how long a hostile peer holds room.

**Tests.** `a_stream_is_awaited_while_its_connection_moves_but_not_for_ever` tests the rule, in virtual time. Its script is in `tests/bugs/scripts.txt`.

**Cost.** A hostile peer can hold a short message's room for 10 minutes, like a long one's.
