# 1300. A failback leaves the validator deaf (open)

**Seen** on real processes, by an independent test of the core. The first host takes over again through the shared signer, as the operations guide says.
The fenced host is cut off from the signer and from the first host, but both hosts reach the peers. The peers go on sending to the fenced host,
so the validator got none of 40 votes, from 6 to 26 s after the takeover. It says that it is ready, and gives no warning.
The same happens if the fenced host was dead or cut off during the takeover, and reaches the peers again later.

**Cause.** A host at the listed address announces nothing unless it has heard a twin (`Moves::tick` in `crates/link/src/moves/mod.rs`), and a takeover
starts no announcement. So no peer learns of the later term, and the fenced host's notices keep its address in force.
A `public_address` at the first host avoids it. By the code, that works only until an epoch other than the validator file's lists the address.

**Fix.** None yet.

**Test.** `just bugs -k 1300` is expected to fail.
