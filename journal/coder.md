# The coder, slabs and the leader's coding

## The problem

The library took twice the command's CPU, because its fast coder and its batched hashing were features that were off. Even the command copied each payload three times to rebuild a set.
The libraries also pay a fixed cost for each decode, which `reed-solomon-simd` pays for a block of 100 bytes too. And making a leader's shreds cost more than coding them.

All figures are from `just bench`, in µs, as the fastest of 100 samples. The machine was a Zen 5 with every core busy, so they are about a third above a quiet one's. Each includes the Merkle tree,
and each rebuild includes copying the payloads in.

| bytes in the set | 100 | 10,000 | 50,000 | 118,928 | 131,072 |
| --- | --- | --- | --- | --- | --- |
| **rebuild:** the library as it was | 370 | 419 | 461 | 897 | 967 |
| with batched hashing | 429 | 457 | 316 | 550 | 573 |
| and Commonware's coder: the command as it was | 12 | 24 | 57 | 215 | 231 |
| **GF(2⁸), with GFNI** | 10 | 16 | 37 | 76 | 79 |
| with AVX2 | 13 | 20 | 49 | 108 | 113 |
| portable | 67 | 141 | 375 | 871 | 885 |
| **encode:** the library as it was | 47 | 91 | 268 | 568 | 640 |
| with batched hashing | 7 | 14 | 39 | 88 | 106 |
| the command as it was | 7 | 12 | 31 | 67 | 70 |
| **GF(2⁸), with GFNI** | 10 | 15 | 33 | 67 | 69 |
| with AVX2 | 13 | 17 | 42 | 89 | 92 |
| portable | 66 | 104 | 288 | 659 | 685 |

Of a rebuild with GFNI, 47% is now BLAKE3, 31% the coder and 6% the copy. The slab and the coder came in one change, so the slab's own gain was not timed.

## The coder

A payload's *point* is below `c + max(k, r)`, where `c` is the power of two of [the code](../docs/protocol.md#the-code). If that is at most 256, every weight lies in the subfield GF(2⁸). That covers every shape with up to 128
of each kind, so the short last sets too. Padded data counts as known zeros, and absent recovery payloads as erased, so one decoder serves all shapes.

| option | verdict |
| --- | --- |
| Fast paths only for `k = r`, as in the prototype | A block of 250 kB would leave half its sets to the library. |
| An encoder of its own, with transforms of half the size | Not built. By the count of products it would save about 8 µs a set, or 0.5 ms for a leader's 8 MB, for a second algorithm. So encoding is no faster than the command's was, and 3 µs slower for the smallest sets. |
| Wider shapes, such as 96:160, as 2×2 matrices over the subfield | Not built. `reed-solomon-simd` is light and is needed as the tests' reference, so it keeps them. For those rules the command lost Commonware's faster rebuild. |
| A portable path that masks and adds each bit of a byte | Kept. |
| A portable path on bit planes (`92caa7eb`) | I guessed that it would be three times faster. It took 1,330 µs, and 1,170 with more inlining, against 885. |
| NEON | Built later, as one more `impl Vectors` like that for AVX2. Under `qemu-aarch64` it gives the bytes of `reed-solomon-simd` for every shape that the tests try (`just test-arm`, 15 s on three threads). A prototype with the same look-ups rebuilt a set in 1.56 million instructions, against 7.58 million for the portable coder. **It has not been timed on a real processor.** |

## Fast by default

This replaces the choice in [the page on dependencies](dependencies.md). No node uses Commonware's coder now. `fast-coder` and `batched-hashing` remain as features that do nothing, and `just test-library` went,
since it would run the same code again. Batched hashing still uses the hidden `hash_many` of `blake3`, so every embedder now bears the risk that a release changes it. That fails to compile, and a lock file prevents it.
The alternative was a BLAKE3 of our own for three kinds of processor.

`both_coders_compute_the_same_parity_and_rebuild_the_same_payloads` went with the second library. `coder::tests` compares every path with `reed-solomon-simd` on the same shapes and more.

Rows of 64 kB or more are reused through one pool for the process, since the thread that drops them is rarely the one that took them. Mapping them directly was ruled out, because the tests of memory count only the heap.
The pool holds 16 MiB, which is the data and parity of one block. With half of that a leader spent about 3 ms a block in `memset`, probably on new rows; that was not profiled again.

These are three alternating runs of `kestrel bench --only median --slots 25`, with one development build, on the busy machine:

| | CPU ms for a block | page faults in all | most memory, MB |
| --- | --- | --- | --- |
| with the command's settings of glibc | 85, 98, 94 | 12,200, 11,600, 11,800 | 68, 66, 66 |
| without them, as in the library | 98, 101, 96 | 14,400, 15,700, 14,100 | 70, 75, 65 |

So the library is a few percent dearer, which is near the noise. The command keeps its settings for the memory of a node with [an archive](archive.md), which was not measured again.

The slabs broke two tests that I had not run before landing them. `CodedSet::sign` refused a new signer, which was a bug. And `a_leader_whose_later_waves_run_out_of_time_lets_go_of_the_blocks_sets`
relied on `Bytes::is_unique`, which is never true of pooled rows. It now sees whether dropping a set frees memory, with the same fault and times.

## The leader

| change | gain by itself |
| --- | --- |
| digests hashed 16 at a time | Making 256 shreds took 89 µs. Making them and writing them out takes 51. |
| shreds that only refer to their set | From 51 to 14. Both together save about 4.6 ms for 8 MB. |
| the client's bytes gathered in the rows where they are coded | Three copies of the data and one of the parity became one of the data. Not timed by itself. |
| the next 32 sets coded by [jobs](jobs.md) | No CPU. In a fast stream it takes up to 4 ms for each 8 MB off the packet thread. |

The last copy could go if the sets were slices of the client's buffer. But then one cached set would keep that whole buffer, whose size the node does not know.

A shred that refers to its set keeps 256 kB alive. So only senders ask for one, and it is copied out if a driver takes packets one by one, as the simulator does.

### The aim of 30 ms is missed

Coding was a small part of what a real leader costs. Among 2,000 validators, with blocks handed over whole, a quiet Zen 3 machine measured 246 CPU ms for a block at `61dbb4e4`, and 208 at `d4607119`,
which also has the new outbox. Among 50 validators in slots of 50 ms, where packets leave in runs of 23, a development build took 68.

For each block the leader of 2,000 sends about 23,600 shreds, 6,400 parts of maps and 5,200 probes, in runs of 2.3. The send threads take two fifths of its time. Of the packet thread:

| | share |
| --- | --- |
| probing, and reading the answers and statuses | 24% |
| its own sends, and the outbox | 20% |
| planning the relay map, mostly in `Duty::new` for each layout that it tries | 14% |
| coding, hashing and signing | about 15% |

So the next steps are fewer probes, and a map that stands for several slots. The simulator still charges a leader's coding to its packet thread, even when a job does it.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A set is coded and rebuilt in place, in one reused buffer called a [slab](../crates/shred/src/slab.rs). [The coder](../crates/shred/src/coder/mod.rs) chooses its
instructions at run time. These figures are from `just bench` on a busy Zen 5 machine, with each coder forced in turn. Nothing was measured on ARM.

| coding rule | processor | µs to rebuild and check a set of 128:128 |
| --- | --- | --- |
| up to 128 shreds of each kind, and a few others | AVX-512 with GFNI | 80 |
| | AVX2 | 110 |
| | NEON, on 64-bit ARM | not timed; a fifth of the instructions of the next row |
| | any other | 880 |
| the rest, such as 96:160, by `reed-solomon-simd` | any | 570 |
