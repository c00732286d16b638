# Limits on the API's clients

**The problem.** 1,100 idle connections to the API or the metrics port, with no token, used up a node's descriptors. The
store could then open no file, and the accept loop spun on `EMFILE`. Three more ways in had the same cause, which is that
nothing bounded a stranger's share: TLS handshakes that never end, 255 subscriptions from a loopback client without the
token, which kept consensus from subscribing, and messages of up to 33 MiB that were buffered before the token was checked.
`crates/cli/tests/node/abuse.rs` has a test for each.

**The options.** Only the last was built; the others were ruled out by argument.

- *One cap on connections, and stop accepting at the cap.* It saves the store, but the idle connections then keep out
  consensus and the liveness probe, and a failed probe restarts the node.
- *Timeouts for handshakes and idle connections.* A client that reconnects defeats them, they bound time and not
  descriptors, and they would cut off a quiet subscriber.
- **Separate places for new, anonymous and trusted connections, where a newcomer closes the oldest of its own kind.** The
  bound is on descriptors, holding a place gains an attacker nothing, and an idle node runs no timer.

A new connection keeps its place for at least 0.5 s, or else a fast flood would close an honest client during its
handshake. The price is that a flooded listener accepts 128 connections a second, and the kernel's backlog holds the rest.
Anonymous calls follow the same idea: when all 64 are open, the connection with the most gives way, so a gRPC health check
gets in beside a client that hoards streams.

## The log

Threads wrote their log lines straight to standard error, so a pipe that nobody read stopped the packet thread. Lines now
pass through a queue of 4,096 to a thread of their own, and are dropped and counted when it is full. Panics take the same
path, since the default hook would block a dying thread for ever. The cost is that `kill -9` can lose the last lines.

## The pace without a token

Clients without the token share one pace: in a second, at most 500 health checks, 100 scrapes or 170 MB of blocks.
