# Cheaper signature checks

## The problem

With [the new coder](coder.md), a set takes 79 µs to rebuild and 46 µs for its one signature. Which signatures are valid must not change, or nodes could disagree about a block.

## Options

| option | verdict |
| --- | --- |
| Check many at once | It can accept signatures with points of mixed order that the strict rules refuse. A relay would also have to wait for a batch. |
| Check only a run's last set, whose id covers the others | A node relays and stores each set's own signature, and uses it in proofs, so it must know it to be good. |
| The library's IFMA code | It is chosen when compiling, so an embedder would not get it by default. |
| **Compare the encoding of `[s]B − [k]A` with `R`, and never decompress `R`** | Chosen. If they match, `R` is that point, so its order can be tested there. |
| **A table of multiples for a key that signs often** | Chosen. It leaves 107 additions and no doubling. |

| µs, the fastest sample in each of three alternating runs on a busy Zen 5 | |
| --- | --- |
| before, with the key already decompressed | 46.1, 46.3, 44.7 |
| a key that has never been seen, so with its decompression | 45.1, 44.7, 45.2 |
| a key with a table | 23.7, 23.7, 23.5 |

A key gets its table of 82 kB at its twelfth valid signature. So a block of 8 MB from a new leader saves about 1.1 ms of 2.8, and a block of two sets saves only a tenth.
Only one key used to be kept, which 16 lanes would have replaced at nearly every check. Now 32 are, for all threads.

The price is that the equation is now ours, although the library does all the arithmetic on points. The tests compare both ways with `verify_strict`: on flipped bits, on a scalar that is not canonical,
and on every pair of small-order points added to the key and to `R`.
