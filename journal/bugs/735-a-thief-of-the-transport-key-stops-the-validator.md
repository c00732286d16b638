# Bug 735: a thief of the transport key stops the validator (open)

- **Found by** a reading of the documented limits.
- **Seen:** A process with only the transport key draws the validator's traffic, and makes it stop signing.
- **Cause:** That key is all that a mover or a true twin shows before it signs.
- **Fix:** None was built. Three were reasoned through.
  - To ignore twins wherever the two keys differ lets true twins sign a slot twice, which is worse.
  - To have a twin prove the signing key works only where the node holds that key, and a thief of one then has both. It would also hide twins of `f09f8360`.
  - To have the signing key certify each host and term would end both harms. But signers sign only headers, and an `Answer` has no room for a signature.
    So it needs a new wire format, and a change to every signer.
- **Test:** `a_holder_of_only_the_transport_key_does_not_stop_the_validator` is expected to fail.

A validator that books no longer stops for a twin, but a thief can still name a later term, for which it stands by. Once an epoch has replaced the key, a spare needs a plain `take-over`, perhaps twice, and a first host `--force`.
