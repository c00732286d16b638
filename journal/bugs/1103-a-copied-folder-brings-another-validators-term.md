# Bug 1103: a copied folder brings another validator's term (open)

- **Found by** an independent test of the operator's tools, with bug 1073.
- **Seen:** A validator that starts on a copy of the folder of another, which has failed over, stands by.
- **Cause:** The log's term names no validator. So the node cannot tell this from its own handover, with a lost record of terms.
- **Fix:** None was tried, since it needs a new disk format. A `spare_key_file` and `take-over --force` end it.
- **Test:** `just bugs -k 1103` is expected to fail.
- **Cost:** None.
