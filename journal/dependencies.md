# A light library, and a fast command

**This has been replaced:** [the library now has the fast paths by default](coder.md#fast-by-default). The reasons against pins still hold.

**The problem.** `kestrel-node` built from 165 packages. One import, the Reed-Solomon coder of `commonware-cryptography`,
brought about half of them, including AWS-LC, BLS and P-256. That crate and `blake3` were also pinned to exact versions.
Cargo allows only one version of a crate in each compatible range, so a ledger that needed any other `blake3` 1.x, or
another Commonware release of the same year, could not have embedded the node at all.

## What the two fast paths are worth

`reed-solomon-simd` computes the same bytes as Commonware's coder, which began as a copy of it. It returns only data
shreds, so a rebuild must encode the recovery shreds again to check the Merkle root. `blake3`'s public API hashes one
input at a time, where its hidden API gives each SIMD lane an input of its own.

The figures are from `just bench FEATURES` on an otherwise idle AMD EPYC virtual machine with AVX2 and no AVX-512. Each
build ran three times, in alternation. The host's speed varied between runs, so the first five rows give the fastest
sample, and the last gives the range of the three runs' medians. A set is 128 data and 128 recovery shreds.

| | neither (the default) | `fast-coder` | `batched-hashing` | both (the command) |
| --- | --- | --- | --- | --- |
| encode a set and build its Merkle tree, µs | 366 | 367 | 111 | 112 |
| rebuild a set from half of its shreds and check it, µs | 552 | 313 | 415 | 176 |
| hash 256 shreds up to their root, 16 at a time, µs | 584 | 583 | 150 | 150 |
| the same, one at a time, µs | 720 | 708 | 630 | 633 |
| `receive_datagrams` for an 8 MB block, ms | 54 | 40 | 40 | 25 |
| the same, medians, ms | 55 to 65 | 40 to 59 | 41 to 46 | 27 to 33 |
| packages in `kestrel-node` | 86 | 168 | 86 | 168 |

The `receive_datagrams` rows are a node of little stake among 40, with no loss, sockets or disk, in batches of 32.

The two coders encode equally fast; Commonware's gains only in rebuilding. Each feature saves about 15 ms of CPU for each
8 MB block. Together that is 7% of a core at one block every 400 ms, on the packet thread, and it is about a quarter of
the 113 ms that a whole node took in [the benchmarks](../docs/benchmarks.md). A whole node was not measured without them.

## The options

| option | verdict |
| --- | --- |
| Keep only the fast paths. | Every embedder pays 82 packages, and depends on two unstable interfaces. |
| Keep only the plain paths. | The least code, but the protocol's cost for a block more than doubles, for operators too, who gain nothing from a shorter build. |
| Copy the coder or the SIMD hashing into this repository. | We would have to maintain their `unsafe` code. Not tried. |
| **Plain by default, with a feature for each fast path, which the command turns on.** | Chosen. It costs a second coder of about 50 lines, and a second run of two crates' tests. |

Turning off the unused `attributes` feature of `tracing` saved one more package. `just weight` fails at 90.

## No pins, not even optional ones

A pin on an optional dependency would not bind an embedder who leaves the feature off. We checked that with an empty
program that depends on `kestrel-node`, with Commonware pinned: its lock file had no Commonware package. But the embedder
most likely to want `fast-coder` is one who already uses Commonware, and the pin would bind exactly that one. And `blake3`
is never optional, so its pin would bind everybody, whichever features they chose.

The command needs no pin. It is built with `--locked`, so `Cargo.lock` fixes its versions. When the lock file is updated,
a changed interface fails to compile, and changed bytes fail three tests: the golden vectors, which `just test` checks with
both features and `just test-library` with neither; a comparison of the two coders on shapes around every power of two;
and a comparison of batched hashes with the public API's.

The remaining risk falls on an embedder who turns a feature on and resolves a newer version than ours. The nightly workflow
runs the tests after `cargo update`, so that we hear of such a release early.
