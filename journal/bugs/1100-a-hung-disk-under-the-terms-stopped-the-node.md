# Bug 1100: a hung disk under the record of terms stopped the node

- **Found by** a review of the fix of bug 700.
- **Seen:** With that disk frozen, `take-over --from` left the validator unable to answer any call.
- **Cause:** The packet thread wrote the record itself, so that nothing was signed between a decision and its being durable.
- **Fix:** A thread of its own writes it, and only the call waits. A host stops signing at once, and answers once that is durable.
  The record no longer names an heir, which a crash could now lose, and which the fix of bug 893 has made needless.
- **Test:** `just bugs -k 1100`, seen to fail without the fix.
- **Cost:** A spare that crashes in the middle of entering its term needs `--force`.
