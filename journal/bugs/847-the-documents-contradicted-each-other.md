# Bug 847: the documents contradicted each other

- **Found by** an independent review of the promises, and a test of the library.
- **Seen:** Sixteen pairs of statements disagreed. One upgrade step for Rust did not compile, and two were missing.
- **Cause:** The guides, the proto and the Rust comments repeat facts, and changes reached only some of them.
- **Test:** None, since only words were wrong. The new upgrade steps were read against the code, and not compiled.

## Fixed

| subject | what is said now |
| --- | --- |
| The floor | A recovery keeps it, since the fix of bug 705. |
| What stays local | The root and later blocks are the last to move. |
| Followers and promise 3 | The promise covers validators. The checker still holds followers to 3 s. |
| Path probes | A round has eight peers in turn, and up to eight whose paths were narrow. |
| `kestrel.v1` | The rule stands, and the guide to releasing says that `f09f8360` broke it. |
| Upgrade steps | `full()` gives an `Option`. `Migration` and `ValidatorFile::last_slot` are named. |
| The version | The next release is 0.2.0. The two that were both 0.1.0 cannot be renamed. |
| The proto, `Transport` and an alert | Their comments agree with the guides on a full disk, leading, epochs, openings, long slots, settings, ids and proofs. |
| `examples/simplex` | It says at a new ledger that nothing is final, and names new decisions in order, with `last`. CI runs it, but does not check that its nodes are current. |

The fixes cost nothing.

## Promise 2

The README gave it four limits, while D7 and the transport's guide added two. Listing those would have weakened the promise.
It now keeps the one that no design can remove: a proof needs two headers that conflict. The others are open bugs: 86, 709 and 1495 to 1498.
