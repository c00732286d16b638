# Bug 1280: a running signer fences a key that has moved (open)

- **Found by:** the author of the fix of [894](894-a-copy-that-was-left-behind-still-fenced.md), of which this is the rest.
- **How it shows:** A signer that is left running while its key moves can still claim to fence the validator, so that both hosts sign.
- **Cause:** See that page.
- **Fix and test:** None yet.
