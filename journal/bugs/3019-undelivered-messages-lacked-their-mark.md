# 3019. Undelivered messages lacked their mark

**Found by** an independent check of a record of clients' requests, at `c58a1831`.

**How it showed.** A short message to a peer that had just restarted failed as perhaps delivered. A request of over 33 MiB failed without `kestrel-not-delivered`.

**Cause.** The first met a stale connection, whose reset does not say which datagram drew it. The second was refused by gRPC, before the messenger saw it.

**Fix.** Every refusal ahead of the messenger has the mark. A reset now names the datagram that drew it, by the last 8 bytes of its tag (`messages/src/resets.rs`). The caller keeps those of its latest 512 datagrams.
It also has its process's age. A body that was written after all the datagrams before that one, and after that process had begun, cannot have reached the old one, and its call is made again.
That holds for any length, and for many calls at once. The name alone did not do: see [bug 3800](3800-an-overtaken-datagram-had-a-message-delivered-twice.md).

The first fix only counted datagrams, and so helped messages of up to 1 kB. A reset of an earlier release, or of a process that is older than the connection, is still judged that way.

A message that was sent while no process had the port stays in doubt, and its call says so: the caller cannot know when the old process died.

**Tests.** `a_short_message_reaches_a_peer_that_has_crashed_and_is_back`, `messages_of_many_datagrams_reach_a_peer_that_has_crashed_and_is_back`, `a_request_that_is_too_long_to_be_read_is_marked_as_not_delivered`,
and for the opposite fault `a_message_whose_confirmation_is_lost_in_a_crash_is_not_sent_again` and `only_the_datagrams_before_the_one_that_drew_a_reset_are_in_doubt`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** Up to 4 kB for each dialled connection, and one table look-up for each batch that leaves.
