# Bug 756: default paths get the least hostile testing (open)

- **Found by:** a review of the documents, the journal and the tests.
- **How it shows:** At `f09f8360`, the audit attacked no cluster with lanes, and the fuzzer had one lane. No fuzz target covered gRPC, the config or a takeover's tickets. Neither the simulator nor the explorer had trusted upstreams.
- **Cause:** Those checks were never written. And `direct = false` keeps the protocol's tests, the fuzzer and the audit's attacks off the path of one hop.
- **Fix:** None was tried.
- **Test:** None, since the bug is a lack of tests.
