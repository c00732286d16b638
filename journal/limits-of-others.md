# The limits of the programs around a node

A review found seven places where the code disagreed with what it uses (bug 339).

| mismatch | checked against | what was done |
| --- | --- | --- |
| A device without checksum offload refuses each GSO batch, and the log blamed the MTU. | quinn issue 1128, msquic change 3867, quic-go issue 3911 | `EIO` turns GSO off. quinn does that for `EINVAL` too, but a narrow route also gives that, and one forged ICMP message narrows a route. The test supplies the error; no such device was tried. |
| systemd gives up after five starts in 10 s. | systemd.unit(5) | `StartLimitIntervalSec=0`. |
| The unit counted as started too early, and forbids pinning threads. | the unit | It had `Type=notify` already, and a node pins no thread. It still has no watchdog. |
| The archive moved at most 13 blocks a second. | | It moves whole segments already. |
| S3's errors lost their kinds, and a limit of 30 s lay under ours of 60 s. | `object_store` 0.14, `ClientOptions` | Both are 60 s. 401 and 403 are `PermissionDenied`, which the crate's own conversion does not keep. An absent bucket is still told by the code in the answer's body, since it is a 404 like an absent object. |
| A call could have 1 MiB under way. | hyper 1.13, `proto/h2/server.rs` | It can have 4 MiB. |
| Cancelled calls had no bound. | h2 0.4, `max_pending_accept_reset_streams` | 100,000 for each connection. No test reaches that. |

Behind a proxy with a round trip of 100 ms, 32 MB of a `Publish` took 3.17, 3.26 and 3.43 s before, and 0.81, 0.90 and 0.97 s after, in alternate runs on a busy machine.
The connection's window grew fourfold with the call's. Otherwise eight calls that are not being read would hold up every other call on their connection.
Frames on TCP stay at 16 KiB, since a stranger could make each connection reserve a whole frame.
