# Bug 893: a repeated handover outlived a force of which neither host had heard

- **Found by** the developer who fixed bug 944.
- **Seen:** A handover's answer was lost, a third host was forced, and the first command was run again. Two hosts signed.
- **Cause:** A repeated answer counted like a fresh one, although it says only that no other host signed when it was first given.
- **Fix:** It counts only as a bid. So a shared signer still completes the takeover, and otherwise the operator must add `--force`. See [the design](../right-to-sign.md#a-right-that-nobody-can-vouch-for).
- **Test:** `an_interrupted_handover_lapses_with_a_forced_takeover_of_which_neither_host_has_heard`, and the search in `failovers.rs`, which now interrupts handovers and forces without asking. Both were seen to fail without the fix.
- **Cost:** Without a shared signer, a command that is interrupted after the old host has stopped and before the spare has begun needs the operator's word.
