# 1302. Ending a fixed set unconfirms a proof (open)

**Seen** on real processes, by an independent test of the core. On the clock, a leader of a fixed set signs a slot twice, the slot is skipped, and a node tells `equivocation`.
The operator then gives the validator file a `last_slot`, as the integration guide says. Once the root is 64 epochs further on,
`ListProofs` gives the proof without `leader_confirmed`, and a replay gives `unconfirmed_proof`. The API says that `equivocation` is never taken back.

**Cause.** The node notes who led a proof's slot only if it may forget that (`Ledger::may_forget_leaders` in `crates/ledger/src/ledger/on_proof.rs`).
It takes a fixed set to last for ever, and writes no notes later, when the set gets an end or is forgotten. By the code, witnesses of skipped slots lack their notes too.

**Fix.** None yet.

**Test.** `just bugs -k 1302` is expected to fail.
