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

[The benchmarks](../docs/benchmarks.md#one-node-among-2000) have the figures from a steadier machine. The rest of the gap is
mostly the same work that the floor does, but with cold caches. The floor sends in full batches in a tight loop, and a
node sends nine packets after each nap: 41 ms against about 25. A node takes 14 ms for the decoding that the floor does
in 6. A floor that napped too would be fairer, but we did not want to meet a target by moving it.

Not tried: a socket filter that drops spare shreds in the kernel. On loopback it would mostly move the cost to the sender.
