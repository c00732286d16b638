# Bug 2023: the rest of a refused batch was thrown away

- **Found by** giving a leader an MTU of 1,420, Linux's default buffer and a slow uplink. It counted 27,657 send errors in 10 s, for which the guide blames routes and firewalls.
- **Cause:** A GSO batch that the kernel refuses is sent again as lone datagrams. That took one `sendmmsg`, and whatever a full buffer left over counted as errors. The ordinary path waits for room, but could go on from the middle of a batch only without GSO.
- **Fix:** Sending goes on from any datagram of a batch, with or without GSO. So the lone datagrams stop at a full buffer like any others, and only a refusal of one of them is an error.
- **Tests:** `the_rest_of_a_refused_batch_waits_for_room_and_every_datagram_arrives_once`, and `field/refused_batch_loses_its_rest.py`.
- **Cost:** The rest is offered as a batch again, so `kestrel_gso_refusals_total` can count one batch several times.
