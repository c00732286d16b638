# Wire format 7: one envelope

**This format is specified and not yet built.** Nodes speak [format 6](../docs/protocol.md). When it is built, part 2 of this page replaces
section 5 of the protocol and amends the others, and this page keeps only the reasons. Figures are calculated unless they say otherwise.

## 1. The problem

Format 6 puts one shred or one message in each datagram, with one tag, and nothing else. That has five costs.

- A jumbo path carries as many datagrams as an ordinary one: 348 for a block of 250 kB, where 53 would do (simulated). A path under an MTU of 1,460 carries no block at all.
- A receiver cannot see what it has missed, so loss and liveness take probes, and overload takes twelve detectors that guess from round trips.
- The kernel has no byte by which to steer a datagram to a shard.
- Votes can be read on the way, and cannot be longer than a datagram.
- Any new message needs the whole cluster to pause.

Nothing that a leader's key signs, and nothing that is coded, changes. Sets, headers, ids, proofs, pair keys and data folders stay as they are.

## 2. The specification

The notation, and every term that is not defined here, are those of the protocol.

### Datagrams

| offset | bytes | field |
| --- | --- | --- |
| 0 | 1 | `version`: 7 |
| 1 | 1 | `class`: 0 to 15 if the datagram has shreds, or `0x20` if it has only messages |
| 2 | 8 | `sender`, as in format 6 |
| 10 | 4 | `from`: the low half of the sender's `process`, which is drawn so that this is not 0 |
| 14 | 4 | `to`: the same of the receiver's confirmed process (W3), or 0 if there is none |
| 18 | 6 | `number` |
| 24 | 4 | `time`: the sender's process clock in microseconds, modulo 2³² |
| 28 | 8 | `tag` |
| 36 | the rest | one or more frames, each `u8 type ‖ u16 length ‖` that many bytes |

    tag = SipHash-2-4(pair key, bytes 0 to 27 ‖ each frame's covered bytes ‖ 7 ‖ 0x20)

A frame of a type below `0x80` is a **message**, and all of it is covered. Any other frame begins with a tag of its own, and only its type, length and that tag are covered.
So the envelope's tag can be checked without hashing a payload.

A datagram is malformed if its class is another, its frames do not end exactly where it does, or a frame from `0x80` on is shorter than its tag.
A frame of a known type is malformed if it is longer or shorter than its format. That drops only the frame.

Greetings and moves keep their layout, with `version` 7 and `0x24` as their second byte. A first byte with bit `0x40` set is QUIC's, and never a version.
A node counts a datagram with any other first byte, and names a member whose listed address sends version 6.

### Shred frames

| type | name | after `tag ‖ u8 kind ‖ u8 edition` | the tag's `digest` |
| --- | --- | --- | --- |
| `0x80` | `Whole` | a whole shred | the whole shred's |
| `0x81` | `Bare` | a bare shred | the bare shred's |
| `0x82` | `Payload` | a bare shred, as one half of a whole one | the bare shred's |
| `0x83` | `Path` | a whole shred without its payload, as the other half | the whole shred's |

    tag = SipHash-2-4(pair key, sender ‖ digest ‖ kind ‖ edition ‖ 7 ‖ type)

`kind` says why the shred was sent, with the values that format 6 has for whole shreds. `edition` names a [standing relay map](#trees), and is otherwise 0.
A node checks a shred's tag when format 6 would: a whole shred's before it uses or relays it, and a bare one's only when it vets it.

A `Payload` and a `Path` of one sender, kind, place, set number and index make a whole shred. Each waits for the other for up to 1 s, among the shreds that wait for a map or a header.
Meanwhile a `Payload` counts as a bare shred, if a bare shred could have had its kind.

### Classes

    class of a set = (lane + 7 × slot + 5 × (number / sets_per_tree)) mod 16

Each process has a **width** of 1, 2, 4, 8 or 16, and gives a set to a shard by its class modulo that. A datagram's `class` is that of its shreds, modulo the greater
of its sender's and its receiver's widths. A receiver's width counts as 1 until its process is confirmed. So two nodes of width 1 can put any shreds in one datagram.

- **W1.** A node takes any frame in a datagram of any class, and hands a shred that has reached the wrong shard to the right one.
- **W2.** Classes 0 and `0x20` leave from the listed port, as does everything to or from a guest. Each other class may leave from a port of its own.
  Messages go in class `0x20`, or ride on class 0. Votes, bookings and path probes never ride, so that they need not wait behind shreds.

### Numbers and times

A process numbers its datagrams from 0, separately for each peer and `class`. A datagram gets its number and time when it is **owed**, which is when its sender has packed it
and no rule of pace holds it back. One that then waits or is dropped inside its sender therefore shows as late or lost.

- **W3.** A peer's **confirmed process** is the one that last answered a challenge of this process, by an `Alive` or a move's `Answer`. An authentic datagram draws a `Probe`,
  at most one for each peer in 250 ms, if its `from` is not that process or its `to` is not this one.
- **W4.** A datagram is **paired** if its `from` and `to` are both right. For each class, a node remembers which of the 256 numbers up to the highest have come in paired datagrams.
  A paired datagram with one of those, or with a lower number, is a **repeat**. So is any datagram from one of the peer's four last processes before the confirmed one, unless it answers a challenge.
- **W5.** A node counts a repeat, and drops its messages. Its shreds are treated as any copy of a shred is, since the earlier datagram's payloads may have been altered.
- **W6.** Only paired datagrams that are no repeats move a measurement. The frames of other datagrams are used all the same, under their own rules against replay (T4, V2, R2).
  So a process is heard at once after a restart, and is measured two round trips later.

### Sizes

A **size** is that of a datagram without its IP and UDP headers. Every path is taken to carry 1,232 bytes, which is an MTU of 1,280 over IPv6. No datagram is over 8,972 bytes, and none may be fragmented.

Each node tells its peers its **largest** size. That is the least of what its interface carries, the setting `max_datagram_bytes`, and what passes on most of its paths.

- **W7.** A path's size is 1,232 until the peer has told its largest. It is then the least of both ends' largest and 1,452, which holds any whole shred.
- **W8.** A greater size, up to both ends' largest, is used only once the peer has answered both of two `PathProbe`s of that size that left as one batch. It must do so again each minute.
- **W9.** A size is tested in that way at once if the peer's `Receipt`s show that over half of the datagrams are lost. It is given up for the next lower of 1,452 and 1,232 if eight such tests in a row have
  no answer, while the short probes between them have. If lone probes of the size pass and batches do not, the node keeps the size and stops batching, as it does today.
- **W10.** A whole shred that does not fit goes as a `Payload` and a `Path`. The `Path` goes twice, in different datagrams.
- **W11.** No datagram holds more than `max(1, spare / 2)` shreds of one set, where `spare` is how many more than `k` the wave or push sends that receiver in all.

A message that does not fit is **split**. Its type and body are cut into `k` payloads of 1,024 bytes, with zeros at the end, and coded as a set is, with `r` recovery payloads. Any `k` of them give the message.
The sender chooses `r` from 1 to `2k` by the path's loss. A receiver gathers up to four messages of a peer at once, and 4 MiB in all, each for 1 s. A split message never holds a `Part`.

### Messages

Messages keep their types and bodies, and the type byte becomes the frame's. These change or are new:

| type | name | body |
| --- | --- | --- |
| 2 | `Alive` | `nonce ‖ u64 challenge ‖ u64 process ‖ u64 features ‖ u8 width`, and then any report. A `Receipt` goes with it |
| 14 | `Shown` 3 | `u64 3 ‖ u64 first place ‖` for each place `LEB128 distance from the one before ‖ u32 fingerprint` |
| 14 | `Shown` 4 | `u64 4 ‖` up to 64 `u64` places, of which it asks for a `Shown` 0 |
| 16 | `Part` | `u32 id ‖ u16 length ‖ u8 r ‖ u8 index ‖` a payload. `length` is at most 17,408, and `id` rises with each split message |
| 17 | `Receipt` | `u32 echo ‖ u32 held ‖ u8 share ‖ u32 grant ‖ u8 cause ‖ u16 largest` |
| 30 | `Status` | as before, but the needs of an unfinished slot follow `u16 number ‖` the first 4 bytes of the id of the highest set that the sender has seen |
| 31 | `Wanted` | up to 8 of `block id ‖ LEB128 n ‖ n needs`, for recent blocks that a child names and of whose slots the sender holds another version |
| 38 | `Seats` | `u64 epoch digest ‖ u64 stripes` of which the sender takes spare seats, for 60 s. It goes with an `Alive` |
| 41 | `PathEcho` | `nonce ‖ u64 id ‖ u16` size of the probe's datagram. It is short, since each direction is tested by its sender |
| 50 | `Vote` | `nonce ‖ u64 sender's process ‖` the sealed `u32 topic ‖ u8` 1 if it went to all and otherwise 0 `‖` up to 16,384 bytes |

**Receipts.** A `Receipt` rides on a datagram that leaves anyway, at most once in 100 ms for each peer. `echo` is the `time` of the latest paired datagram from that peer, and `held` the microseconds since it came,
which give a round trip without a probe. `share` is the percentage of the peer's recent numbers that the sender has handled, or 255. `grant` is the kB of blocks a second that the sender can take,
or all ones if it is not limited. `cause` is 0 if it is not full, and otherwise 1 for its link, 2 for its processor and 3 for its disk. Only the receipt with the latest `time` counts, and only in a paired datagram.

Any paired datagram shows that its sender is alive. Only an answer to a challenge still confirms an address (T4).

**Fingerprints.** Where E4 shows a slot, a node now sends a fingerprint of the headers that it would have sent. A peer whose own fingerprint differs, or that has nothing of the place, asks for those headers.

    fingerprint = the low half of SipHash-2-4(pair key, those headers' set ids by rising number and id ‖ 7 ‖ 14)

A partner does not push a slot's sets to a ward whose status names another set than its own of that number. It shows the ward its headers instead.

**Votes.** A vote is sealed by ChaCha20-Poly1305, with no associated data, and its nonce followed by four zero bytes as the cipher's. With the pair's X25519 `secret`, and their keys and not their transport keys:

    vote key = KDF("kestrel turbine v7 vote key", cluster ‖ sender's key ‖ receiver's key ‖ sender's process ‖ receiver's process ‖ secret)

A sender that has no confirmed process for the receiver holds the vote for up to 5 s, and probes. A vote that does not open is dropped, and draws a `Probe` by W3. V2's other rules stay.
V3's burst is at least one longest vote, with its recovery payloads. Shreds are not encrypted.

### Trees

- In a set with `k ≥ 32`, the draws of a relay map's tree take `index / 2` in place of `index`. Stripes keep `index`.
- A signed map's `fields` begin with `u8 edition ‖ u64 last slot`, its word is its first slot, and its label is `"kestrel v7 map.."`. It stands for its leader's slots in that range,
  which lies in one epoch and lasts at most 10 s. A leader counts its editions from 1, modulo 256 and leaving out 0. Two parts are compared by R4 if they have the same edition and their ranges meet.
  R2 and R6 hold for a slot across all editions, and a node relays a slot under the first edition that it has relayed it under.

### Features

- **W12.** A node skips a frame of an unknown type, and counts it.
- **W13.** Each bit of `features` stands for a later addition. None is assigned yet. A frame that its receiver may ignore can be sent to any process that has its bit.
- **W14.** Anything that all nodes must do alike begins with an epoch whose `features` has the bit. That field enters the epoch's digest and its parts only when it is not 0.
  A node refuses an epoch with a bit that it lacks, and names the bit. Its status gives, for each bit, the share of the stake that has it.

## 3. Why it is so

### The budget of bytes

| datagram | bytes | fits |
| --- | --- | --- |
| a whole shred of a set of 256 | 36 + 13 + 1,402 = 1,451 | an MTU of 1,500 over IPv6, which leaves 1,452 |
| a bare shred | 36 + 13 + 1,059 = 1,108 | 1,280 over IPv6, which leaves 1,232 |
| three `Path`s | 36 + 3 × 391 = 1,209 | the same |
| a `Part` | 36 + 3 + 1,032 = 1,071 | the same |
| eight bare shreds | 36 + 8 × 1,072 = 8,612 | 9,000 |

One byte is left. A lone bare shred grows from 1,077 bytes by 2.9%, and one of eight costs what it does today. **An MTU of 1,460 no longer holds a whole shred of a full set,** so such paths
pay for W10: a whole shred takes about 1,910 bytes and 1.7 datagrams. Those are one in 22 of a leaf's shreds, and all of a relay's own.

### Options that lost

| question | option | why not |
| --- | --- | --- |
| What do the two tags cover? | One for the head, and one for all the payloads. | A bare shred is vetted long after its datagram has gone. By then its neighbours are in other sets, or were dropped unhashed as spare, so nobody could check that tag. A tag for each shred costs 56 bytes of a jumbo datagram. |
| | The envelope's tag covers whole shreds' digests. | A spare whole shred is dropped today without hashing, and it would have to be hashed for its number to count. |
| Is a repeat dropped whole? | Yes. | The envelope's tag leaves payloads out. A stranger who outruns a datagram with an altered copy would then cost the true shreds, which I7 forbids. |
| How long is a number? | 32 bits that wrap. | Five nodes at 512 MB/s pass 2³¹ in about five hours. A recording from that long ago would then move the window ahead, and make every true datagram a repeat. |
| | 32 bits, with the high bits only under the tag. | A receiver that has restarted does not know them, and would be deaf until the sender noticed. |
| How is a restart told from a replay? | A new `from` replaces the old one. | A replay of a dead process would replace the live one. |
| | The later wall clock wins. | Clocks need not agree if slots follow consensus, and they step. |
| | Nothing is taken before a handshake. | A leader that has restarted would lose its first block, and a node that cannot send would get nothing. |
| Who owns a class's counter? | The class modulo the receiver's shards. | Several shards of the sender would share one counter, and their datagrams would leave out of order. Modulo the greater width, each counter has one owner at each end. That is why widths are powers of two. |
| Which class has a set? | `place + number / sets_per_tree`. | Lanes and groups then collide: four lanes of four groups fill 7 classes, against 13, and one lane's next block shares three classes of four with this one, against none. |
| How does a long vote bear loss? | Plain fragments. | All 16 arrive 7% of the time at 15% loss. With eight recovery payloads, 99.4% of votes do. The coder is there already. |
| How does a narrow path carry a whole shred? | By that same splitting. | It would take three datagrams and a rebuild at each hop, and the payload would be useless alone. |
| | The `Path` once. | A relay would miss 28% of what it must relay at 15% loss. With two copies it misses 17%. |
| Which size does a path begin with? | The least, until each path is proved. | 2,000 nodes would need four million tests to send what they send today. A narrow link is nearly always at one end, which knows it. |

### What is not known

- Bands of two were simulated only with relay maps, and a standing map not at all. If `whales-down`, `crash-at-peak`, `ambush` or `steering` get worse, leaders sign a map for one slot, which the format allows.
- Spare seats exist only in a model. How many a head serves for each stripe, and how liars are bounded, is for the code to find before the vectors are frozen.
- A vote's key has no forward secrecy, and a process whose memory is cloned can repeat a nonce.
- Numbers show no loss at the end of a burst until the next datagram of that class comes.

### The order in which to build it

1. The envelope around one frame, with `class` 0 or `0x20`, and W3 to W6. Golden vectors, the audit's second implementation and the fuzz targets change with it.
2. Packing in the outbox, sizes, halves and parts, with `network.mtu` in scenarios. Promise 3 must be shown at 1,280, 1,500 and 9,000.
3. Receipts in place of most probes, fingerprints, and statuses that name versions. The readers' memory of recent datagrams can then go, since W4 knows a repeat.
4. Sealed votes, features, bands and editions.
5. Widths above 1, with the shards.
