# 3019. Undelivered messages lacked their mark

**Found by** an independent check of a record of clients' requests, at `c58a1831`.

**How it showed.** A short message to a peer that had just restarted failed as perhaps delivered. A request of over 33 MiB failed without `kestrel-not-delivered`.

**Cause.** The first met a stale connection, whose reset does not say which datagram drew it. The second was refused by gRPC, before the messenger saw it.

**Fix.** If only one datagram has left since a body was written, and the connection is reset, then the old process cannot have got it, and the call is made again. That assumes that the network does not hold a datagram or its copy back for a whole restart. Every refusal ahead of the messenger now has the mark.

With more datagrams under way the outcome is truly in doubt, and the call says so. Asking the new process for its age would settle more cases, but would deliver twice when an address moves between two live hosts.

**Tests.** `a_short_message_reaches_a_peer_that_has_crashed_and_is_back`, `a_request_that_is_too_long_to_be_read_is_marked_as_not_delivered`, and for the opposite fault `a_message_whose_confirmation_is_lost_in_a_crash_is_not_sent_again`. Its script is in `tests/bugs/scripts.txt`.

**Cost.** One reading of the connection's counters for each message.
