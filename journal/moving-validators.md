# Moving a validator without an epoch

## The problem

A validator that was started at another IP address got 0 of 20 blocks until an epoch listed it there (bug 336), and nothing said why (338).
An upstream that was asked at its second address answered from its first, so a follower behind a firewall got no feed (337).

## The rule

A member is sent its packets where it has answered a challenge. If two hosts answer, the higher term counts, and then the later announcement.
`docs/protocol.md` has it as M1 to M4. Only this design was built. The others were dropped on paper, and their figures are derived.

| option | why not |
| --- | --- |
| Take the source address of any authentic packet, with no setting | A replay is authentic, and some validators send from one address and receive at another. A copy that was started by mistake would take the traffic. Clusters in which nobody moves would send challenges. |
| Take `bind` for the new address | Behind NAT it is rightly not the listed one. The node cannot tell that from a move, so it says what it sees once it hears nobody. |
| Signed records with serials, stored and passed on by peers | They need a new record on disk, which a transport lacks. A serial from a clock that was ahead would block every later move. |
| A lease, after which peers go back to the listed address | At 15% loss the three datagrams get through 61% of the time. With 2,000 members a round takes 1 s, so a lease of 3 s would have lapsed at 6% of the peers at any moment. |
| Acknowledge announcements, and then stop | A peer that restarts sends only to the old address, so the mover would never learn that it had forgotten. |

So the mover never stops, until an epoch lists it. That costs it at most 4,000 datagrams of 139 bytes a second each way, or 5 Mbit/s, and others nothing while nobody moves.
With 2,000 members at 15% loss, 85% of the peers should know after 2 s and 99% after 5 s. That is derived: the largest cluster that was run had 20 members.

Three things were missing from the first sketch.

- **Two movers never meet.** Each announces itself to the other's dead address. So a peer that knows both tells each of the other, with the same `Notice`.
  If every listed address is dead, a node that moves still finds nobody.
- **A move back announces nothing.** So peers challenge the listed address while the announced one is silent.
- **A peer's word cannot show that a key is in use twice,** or one member could stop any validator from signing. So the node challenges the other host itself.

## On real processes

Eight nodes ran in network namespaces behind one router, which dropped 15% of all packets, on a busy machine. The leaders published 4 MB in each slot of 400 ms.
One validator was moved by the operations guide's steps. Times are from the start of its new process, in one run each.

| | all peers have it, 1 lane | first block without repair | all peers have it, 4 lanes | first block without repair |
| --- | --- | --- | --- | --- |
| to a new IP address | 0.54 s | 0.68 s | 0.43 s | 0.63 s |
| on to a third | 0.37 s | 0.58 s | 0.24 s | 0.21 s |
| back, with the setting removed | 3.05 s | 1.98 s | 2.81 s | 2.01 s |

A peer that was killed and restarted had the new address after 0.51 and 0.23 s. The mover completed all 47 and 184 blocks, of which 3 and 16 came by repair. At the other nodes every block was on time.
The bug's own case, with `public_address` added, gave 20 of 20 blocks on time.

## Answering from the address that was asked

A socket on every interface now learns where each datagram was sent. A greeting is answered from there, and a guest keeps the address of its `Join`.
A table by source address, inside the socket, would have been shorter. But one forged datagram could then have turned a feed to an address that the follower's firewall drops.

Receiving a single datagram took 493 to 515 ns of CPU without that, and 558 to 713 with it, in three alternating runs of `recvmmsg` on loopback. A socket that is bound to one address pays nothing.

Packets between members still leave from whichever address the route gives. Members do not look at it, and forcing the listed one could break a host that sends and receives on different links.

## The bugs that this does not close

| bug | why |
| --- | --- |
| 102 | A validator that has moved now binds its `Join` to the IP address of `public_address`. A follower that does not know its address still cannot, and the rule needs that knowledge too. |
| 162, 309 | They concern a follower's choice among its upstreams, which are no members to it. |
| 109 | The stalled validator lacks its peers' transport keys, so it cannot tag a `Notice` either. |
| 106, 281 | They are replays to a process that has just started, at the right address. |
| 298 | `public_address` with a free port now makes such a node a full member meanwhile. Taking a free port unasked would let a second copy of a running validator start. |

No rule became needless, and no test was removed or rewritten.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **M2.** A node sends a member's packets to an unlisted address only once the member has answered a `Challenge` there, with a `since` other than 0 or by M7.
  An address is *silent* once it has answered no challenge of the last three rounds, or of 2 s if that is longer. Older answers are ignored.

  Another address replaces the one in use only if that is silent, or if its answer has a higher `term`, or the same `term` and a later `since`. While the address in use
  is silent, the node also challenges the listed one, and returns to that at once if an epoch has changed it.
- **M5.** A host records the unlisted addresses that it uses. After a restart it uses each again, as a silent one, once the member is listed where it was then.
- **M6.** If slots follow consensus, none has been opened for 2 s, and a later epoch lists a validator elsewhere, it announces its present listed address. It announces the next one
  for a few rounds when it gets there. Meanwhile it answers a `Challenge` for any other address with a `since` of 0.
- **M7.** A member may be in another epoch than the node. So if it leaves a `Challenge` unanswered as the running epoch lists it, the node also challenges it:
  - at its former address, under its present transport key, until the listed address has answered this process once;
  - under the next four addresses and transport keys that later epochs give it, if slots follow consensus and none has been opened for 2 s.

  The node uses the entry that answers five times while the listed one does not, whatever its `since`, and tells nobody of it. It returns to the listed entry as soon as that answers.
  An announced address goes first. It challenges at most 64 members at a time, at least 500 ms and a round apart.
  An entry that was found lapses once it has left ten challenges unanswered.
