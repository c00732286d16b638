# Bug 756: default paths get the least hostile testing (open)

- **Found by:** a review of the documents, the journal and the tests.
- **How it shows:** At `f09f8360`, the audit attacked no cluster with lanes, and the fuzzer had one lane. No fuzz target covered gRPC, the config or a takeover's tickets. Neither the simulator nor the explorer had trusted upstreams.
- **Cause:** Those checks were never written. And `direct = false` keeps the protocol's tests, the fuzzer and the audit's attacks off the path of one hop.
- **Done:** See the table. None of it showed a bug of the product.

| check | one hop | two lanes | in CI |
| --- | --- | --- | --- |
| the fuzz targets, which play each input on two paths | `protocol`: 8,827 inputs in 15 minutes | `stripes`: 11,815 inputs in 15 minutes | the kept inputs |
| the audit's `hostile` and `equivocation`, with `--long` | 35 attacks pass, and so does `outnumbered` | 34 attacks pass | no: most were run only once |
| 341 hostile tests of the protocol, with `NET_DIRECT` | 339 pass, and two need relays for their set-up | not run: they count slots as places | seven of their modules |

With lanes, three attacks failed at first, each by a mistake of the audit. One needs relay maps, and one counted on into the other lane.
In the third, heads relayed true shreds of a leader's misnumbered sets, whose payloads the audit could not derive from the block's bytes. It now sets aside exact copies of what it has signed.

- **Still open:** In the audit, the lane beside the attacked one stays empty. The protocol's hostile tests mostly have one lane.
  No fuzz target covers gRPC, a node's config or a takeover's tickets, and nothing was done about trusted upstreams.
- **Test:** None, since the bug is a lack of tests.
