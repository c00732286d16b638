# Bug 1760: a signer gives a wiped spare its old term

- **Found by** an independent test of the fixes of signers and spares, on real processes. `7af1a356` has it too.
- **Seen:** A spare was the validator. Its signer was stopped with `SIGTERM`, and it handed over to a host that signs by itself. It then lost its data folder and its directory of terms, and could not reach its successor.
  A plain `take-over` was granted, although the guide says that it is refused once the validator's signer was stopped, or the spare has seen a block that the record lacks.
  With a data folder from a backup of its own term, the spare became the validator unasked. Either way a slot can be signed twice before it gives way.
- **Cause:** The signer has missed the handover. `Entry::begin_term` skips both checks for a claim of the record's latest term, and `Entry::report_for` confirms that term even if `served` has been cleared.
- **Under terms and fences:** None yet. Keep the old host's signer running during a handover, or start it again before that host is wiped or restored.

## How it ended

[Bookings took the place of terms](../failover.md). A signer gives no terms, and two hosts that both take themselves for the validator sign different slots.

**Test:** `just bugs -k 1760`, in both variants.
