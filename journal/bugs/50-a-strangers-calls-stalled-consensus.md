# 50. A stranger's calls stalled consensus

## How it showed

Under 60 connections of health checks over TLS, `kestrel status` took 1 s on the Unix socket, and 11 s with the token on the flooded
listener. Under pings or handshakes, publishing 8 MB there took over 7 s.

## Cause

All listeners shared one thread, and nothing limited the rate of work for clients without the token.

## Fix

Each TCP listener has a thread of its own. There, all work for strangers waits in a line: each kilobyte that is read, each call, and each
frame of an answer. Each has a price in time, and the other clients' sockets are looked at between any two turns. A connection's first
reads have a quicker line, so that a signer can connect during a flood. Under the same health checks, status took 0.03 s on the Unix socket
and up to 0.8 s with the token, connecting included.

## Tests

The two tests of `busy_strangers.rs`, and in `connections/tests.rs`, in virtual time,
`strangers_share_one_pace_which_holds_up_neither_a_trusted_client_nor_a_new_one` and the two after it.

## Cost

A thread for each TCP listener. Clients without the token share about 1,000 calls and 170 MB of blocks a second, and fewer of the costly
calls.

## Failed tries

Pricing reads by their bytes alone, at 330 kB a second, made large and harmless requests take minutes. Now bytes are cheap, and each call
is charged even if it is refused.

At first a flood of handshakes had new clients closed while they waited in line. A new connection now gets its turns before it can lose its
place.

## Review

An independent review looked for a wait that is no longer polled, which would stop the line, and found none. That rests on the HTTP/2
library, which polls an answer's body before it waits for the client's window. The earlier test had only lost its mark.

The tests of bugs 49 and 50 that start a node passed thirty times of thirty at a load of about 100 on 32 cores. At that load a trial with blocks of
8 MB timed out before its first call without the token, and did the same with the program from before the fix.
