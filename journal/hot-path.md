# What a leaf spends on each shred

**The problem.** The node of median stake cost 1.9 to 2.2 times its floor (the CPU time of the bare system calls, coding
and hashing), against a target of 1.4. It is a leaf for 97% of its shreds, so nearly all of that was the way from the
socket to the decoder.

Figures are CPU ms for each 8 MB block, from `kestrel bench`. Most are from a 32-core Zen 5 virtual machine whose host was
busy: one binary gave 60 and, a minute later, 135. So only profiles, and runs that follow each other, say anything.

## What the time went on

| part of the profile, before | ms of 183 |
| --- | --- |
| the kernel, for packets | 70 |
| the write thread | 15 |
| `malloc` and `free` | 14 |
| Reed-Solomon | 15 |
| copying and clearing | 12 |
| BLAKE3 | 11 |
| finding the sender, and its MAC | 9 |
| finding the shred's parent in its tree | 8 |

The last row was a surprise, and an error of ours: `tree_ms` said 0.43, because it left out the parent and ran warm.

**Nothing stays in the CPU's caches while a thread sleeps between turns.** A bare program chased 400 pointers through 25
kB: 3.6 ns each in a loop, and 26 after sleeping 1 ms; 52 with each on a page of its own. Huge pages made no difference.
Other tenants get the core meanwhile. So what costs is the number of cache lines touched, and not the instructions.

I then guessed that the naps were the cost, and was wrong again: turns of 1, 2, 4 and 8 ms gave 125 to 132, 120 to 126, 122
and 114. The misses are per packet.

## What was tried

| | result |
| --- | --- |
| Drop the shreds of sets that are already rebuilt, two in five, before hashing them. | 165 to about 141. **Kept.** |
| jemalloc, mimalloc, and huge pages for the heap | 137 to 149 against 140 to 143, for 7 to 39 MB more. The allocator's own share fell from 13 to 7. |
| Test whether the sender is the parent, with no search. | 7.8 to 3.9 in the profile: still two misses, at 250 ns each |
| A pool of shreds, batches on the stack, and all senders looked up in one loop (`b3a620e`) | 125 and 150, after 115 and 151 for the old code, while the host's load rose. The misses only moved, from `malloc` to the pool's reference count. |
| **Defer the verification of a leaf's shreds** (`05142b7`) | 106 and 135 in the same two rounds. **Kept**, and the pool was removed. |
| Wake the write thread every 25 ms, not for every set. | A wake-up cost the packet thread about 45 µs, 61 times a block. **Kept**, unless a client follows the bytes. |

## Deferred verification

This section and the next describe wire version 1. In version 2 only bare shreds are deferred.

Making each step faster gained little, so the next idea was to skip steps. Rebuilding a set already checks every payload
against the signed Merkle root, so a leaf's own check of each shred only finds out sooner. Now the datagram of a shred
that this node need not relay is appended to its set's buffer as it came. That takes no allocation, no hash, no MAC
check, and no lookup of the sender or the parent. If the rebuilt set fails its check, the node verifies those datagrams
one by one, and does the same with every shred for the next 10 s.

What it costs:

- Somebody who can see the traffic, a stranger too, can make a node verify every shred again, which is what it cost before.
- In a set that needs repair, false shreds can cost one more request and 400 ms. [The threat model](../docs/threat-model.md)
  has the details.
- A peer that asks for an unfinished set has it checked first.
- Above 64 nodes the simulator hands over parsed packets, except for corrupted ones, so it does not exercise deferred
  verification. Smaller simulations, the protocol's own tests, the fuzzer and the audit pass raw datagrams.

With 50 nodes it did nothing at first: there everyone is a relay, though with no leaves to serve.

## What is left

On a steadier machine the node took 1.3 to 1.7 times its floor. The rest of the gap is
mostly the same work that the floor does, but with cold caches. The floor sends in full batches in a tight loop, and a
node sends nine packets after each nap: 41 ms against about 25. A node takes 14 ms for the decoding that the floor does
in 6. A floor that napped too would be fairer, but we did not want to meet a target by moving it.

Not tried: a socket filter that drops spare shreds in the kernel. On loopback it would mostly move the cost to the sender.

## After the two waves

**The aim** was that, against `0feb51d` at 15% loss, the median node and the node of most stake should cost 0.85 as much at 15%
loss, and 0.65 as much at 1%.

**The benchmark first had to follow the protocol.** Copying the leader's formulas into it would have gone stale with the next
change of policy. So it runs a real leader in virtual time, answers that leader's probes, and records what it sends. It then
follows each shred down its tree, with each hop's distance, jitter and loss.

**That showed the node of most stake sending more than before:** 242,000 packets a block, up from 198,000. The old trees
limited it by accident, since a relay had only nine leaves. The new ones let it serve 2% of its zone, and the benchmark's validators
declare no links that would cap that. Such a node paces itself to 10 Gbit/s, so its duty is now capped as for that link. It then sent
146,000, which is the same number for each shred as before. Splitting large zones would have done this too, but would have divided
the voters who judge each relay. Declaring links in the benchmark would have hidden the problem.

With only that change, three alternating runs on an idle machine gave these CPU ms a block. The floor and the repair trials were
cut short in both commits.

| | median stake | most stake |
| --- | --- | --- |
| `0feb51d` | 104, 91, 100 | 1,456, 1,358, 1,373 |
| 15% loss | **106, 93, 108** | 994, 1,093, 943 |
| 1% loss | **74, 86, 79** | 852, 873, 814 |
| 1% loss, turns of 2 ms | 69, 73, 71 | 719, 768, 765 |
| 1% loss, `sets_per_tree = 2` | 75, 66, 71 | 626, 574, 613 |

So the median node missed both targets. The next figures are from one set of profiles, taken side by side on a busy machine, at 1%
loss. They are good to about 3 ms.

| | CPU ms a block | |
| --- | --- | --- |
| `0feb51d` | 82 | |
| the two waves | 69 | |
| no search for the parent of a shred that is not owed; no reference count for each payload; the leader's key decompressed once | 65 | **Kept.** The rows below each add one change to this. |
| turns of 1.5 ms, not 1 | 59 | **Kept.** It adds 0.4 ms to the median wait at a small relay. |
| turns of 2 ms | 62 | In the runs above, the p99 of relaying was 2.8 to 3.0 ms, which is at its target of 3. |
| a leaf's whole shreds left unverified, like bare ones | 61 | A rough trial, with no way back after a failed set. It would bring back a mechanism that version 2 retired, and still miss the target. |
| `sets_per_tree = 2` | 56 | It remains a setting. A leader would hold each set back until it had the next, which [cost 3 ms](packet-io.md#gso-and-gro) with version 1. |

[The final runs](earlier-figures.md#one-node-among-2000) gave the median node 0.84 at 15% loss, and **0.80 at 1%, which misses
0.65**. The target assumed that a leaf's cost follows its packets, but only the kernel's part does: that fell from 32 ms to 18. Decoding
(8), storing (5), copying (4), signatures (4), hashing (4) and waking up (3) are the same for every block, however few shreds brought
it. Together with the kernel's part they are already 0.56 of the old cost. Even at 1% loss nearly every set has to be decoded, since all
128 data shreds seldom survive three hops.

The simulator's rates were left as they are. The floor gave 1.7 µs to receive a packet, 0.7 for each shred of a rebuild and 47 for a
signature, against its 1.5, 0.55 and 40. Sending took 4.1 against 1.7, as it did with version 1, but on loopback that includes delivery. A real
median node takes about twice what those rates add up to, which is still under a fifth of one core.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

- **I7.** A false shred never displaces a true one. To *vet* a bare shred is to check its tag, and that its sender should have sent it.
  I4 checks every payload, so a node may put off vetting, and may drop unread any shred that it has no use for and owes to nobody.
  - A whole shred replaces a bare one, and a vetted shred replaces an unvetted one.
  - If a set fails I4, the node vets its bare shreds. If the set still fails, the node collects more shreds, until it can locate the garbled ones or has `k` whole ones.
  - While it catches up, it may put off verifying the answers for a named set too. If that set fails I4, it asks for those again, and verifies every answer for 10 s.
  - It refuses a sender's bare shreds only if a vetted payload from that sender differed from the rebuilt set.
