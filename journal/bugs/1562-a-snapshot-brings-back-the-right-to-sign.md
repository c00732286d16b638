# Bug 1562: a snapshot brings back the right to sign

- **Found by** a review of [the limits of keys](../../docs/known-issues.md#keys), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A signer or a replaced host that [goes back to a snapshot](../../docs/known-issues.md#keys), or a first host whose whole machine is restored from before any takeover, can have a slot signed twice.
- **Cause:** Every local record goes back together, and nothing on the machine shows that.
- **Under terms and fences:** None is possible on the machine itself. See below.

## Why no rule on the machine can fix it

Take two runs. In both, the machine stops with the disk D, and later starts with the disk D, at the same time of day, where no other host of the validator can reach it.
In the first it was merely off. In the second it ran meanwhile, signed or handed over, and was put back to D.
Its disk, clock and calls are the same in both, so it does the same in both. If it signs in the second, that is this bug. If it refuses in the first, no signer or validator comes back from a restart unattended.

A first host's restore from before any takeover is the same pair, with "was restored, and never had a spare" as the first run. Nothing tells a first host of its spares before a handover, and the guide promises that restore.

Only a witness off the machine can tell the runs apart:

- The node could tell its signer what it has seen. But the signer's promise holds whatever the node says, and a node that has a true floor signs nothing twice anyway.
- A quorum of members could keep each term. That needs a new message, no validator would sign after a restart without the quorum, and a ledger's only validator has none.
- A counter in hardware would do, but the product requires none. A `Signer` of your own can use one.

## How it ended

[Bookings took the place of terms](../failover.md), and the keepers are that witness off the machine. For a validator that does not book, and so for a lone one, the argument above makes this a limit.

**Test:** `just bugs -k 1562`, with a validator that books, in all three variants.
