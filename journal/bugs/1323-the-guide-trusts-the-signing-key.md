# 1323. The guide trusts the signing key

**Seen** on real processes, by an independent test of the clients. A follower named its trusted upstream as the guide does, and that had a remote signer. It never got a root. At its first start after `kestrel init` it was ready, had no warning or refusal, and `kestrel export` wrote no blocks without an error.

**Cause.** The guide takes `key` from `kestrel status`, which is the signing key. A follower needs the transport key, which the status does not show. The warning of silent upstreams needs all of them to be silent, and not just all that are trusted.

**Fix.** The guide takes the key from the upstream's key file. The warning of silent upstreams also comes if all the trusted ones are silent, and names the key as a cause. It costs nothing.

**Test.** `a_follower_knows_that_no_trusted_upstream_answers_although_another_feeds_it`, and `just bugs -k 1323`, which fails without the fix.
