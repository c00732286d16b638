# Bug 2001: wrong checksums were taken for overflows

- **Found by** trying faults that other projects have met: released kernels have sent UDP with wrong checksums. With 1% of one validator's datagrams spoilt, 54 of 120 slots got their block, and the capacity fell from 75 to 2.9 MB/s.
- **Cause:** Linux has one count for all that it drops at a socket, and the node took every rise for a full buffer. An overflow is both a queue and harm to the gauge, so the present rate became the limit. A relay sends to everyone, so the median member soon had one. No MAC is checked first, so the sender need not be a member.
- **Fix:** Only reading makes room in the buffer, so a buffer that has overflowed is still nearly full before the next read. The socket is looked at then, and a drop counts as an overflow only if that look or the one before found over three quarters in use, less one GRO batch. Other drops are `kestrel_socket_discards_total`, which nothing acts on.
- **Tests:** `datagrams_that_the_kernel_drops_with_room_to_spare_are_no_overflow`, and `field/bad_checksums_throttle_leaders.py`, which looks only at blocks and refusals. It now gives 120 of 120 slots, and 75 MB/s.
- **Cost:** One `getsockopt` for each read that finds nothing. A drop because the whole host is out of memory for UDP now counts as a discard, and so as plain loss.

| considered | why not |
| --- | --- |
| look after the read, as before | One read can take 4 MB, which is all that a buffer may hold. |
| `UdpRcvbufErrors` | It is the whole host's, so one node's overflow would slow its neighbours. |
| ignore a few drops | A sender chooses how many there are. |
