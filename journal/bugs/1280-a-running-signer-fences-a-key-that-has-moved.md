# Bug 1280: a running signer fences a key that has moved

- **Found by** the author of the fix of [894](894-a-copy-that-was-left-behind-still-fenced.md), of which this is the rest.
- **Seen:** The validator's signer moved to another copy of the key, and a spare's signer was left running on the old one, against the guide. That granted a takeover, which fenced nobody.
- **Cause:** Any running signer kept a record's `served`, although the validator's own had left.
- **Under terms and fences:** A signer that ends by `SIGTERM`, by `SIGINT`, by `SIGHUP` or by being replaced clears `served`, unless another on that record serves the same host, or that host is no longer the validator.
- **Cost:** Whoever stops the old host's signer before a takeover needs `--from` or `--force`. A signer now exits with 0 on those signals, and waits for its disk first. Under `nohup` it still ignores `SIGHUP`.

## What was left

If the validator's signer was killed, or runs on out of the validator's reach, the old copy sees just what it sees when the validator fails. It grants a takeover until the spare has seen a block that it lacks.
The same holds if the validator's node dies, and a host with another copy of the key is forced. Until that block, the record and the spare have had the same input as in a plain failover, so any rule of theirs refuses both or neither.
 These were reasoned through, and not built:

- To fence only while the validator's signer runs would refuse the failover of bug 335, where that signer has crashed. It would still miss the signer that is cut off.
- The validator could refuse a signer on another record. But a signer's machine can be lost, so the operator's word must be able to overrule that, and here the operator has given that word falsely.
- The validator could lodge its record's name with a quorum of members, whom a spare asks first. That needs a new message, and no failover would work without the quorum.

## How it ended

[Bookings took the place of terms](../failover.md). No signer claims to fence anybody, and the keepers book a slot for only one of the two hosts.

**Test:** `just bugs -k 1280`, and `a_slot_is_not_signed_again_by_a_host_that_is_wiped_or_restored_with_its_signer`.
