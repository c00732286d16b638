# 1323. The guide trusts the signing key (open)

**Seen** on real processes, by an independent test of the clients. A follower named its trusted upstream as the guide does, and that had a remote signer. It never got a root. At its first start after `kestrel init` it was ready, had no warning or refusal, and `kestrel export` wrote no blocks without an error.

**Cause.** The guide takes `key` from `kestrel status`, which is the signing key. A follower needs the transport key, which the status does not show. The warning of silent upstreams needs all of them to be silent, and not just all that are trusted.

**Fix.** None has been tried yet.

**Test.** `just bugs -k 1323` is expected to fail.
