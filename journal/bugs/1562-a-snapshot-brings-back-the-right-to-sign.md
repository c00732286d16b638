# Bug 1562: a snapshot brings back the right to sign (open)

- **Found by** a review of [the limits of keys](../../docs/known-issues.md#keys), where it was admitted but had no line among the known issues. The review ran nothing.
- **How it shows:** A signer or a replaced host that [goes back to a snapshot](../../docs/known-issues.md#keys), or a first host whose whole machine is restored from before any takeover, can have a slot signed twice.
- **Cause:** Every local record goes back together, and nothing on the machine shows that.
- **Fix:** None was tried under this number.
- **Test:** `tests/bugs/keys/snapshot_brings_back_the_right_to_sign.py` (`just bugs -k 1562`), which is expected to fail. It puts a signer's ext4 image back. `--host` does that to a replaced host, and `--backup` restores a first host by `cp -a`. Each has a slot signed twice.
