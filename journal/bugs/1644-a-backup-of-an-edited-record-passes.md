# Bug 1644: a backup of an edited record passes for the operator's word (open)

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A key was moved, and the stamp removed from its shared record, as the guide says. It was backed up before its signer started there.
  After a later restore with `cp -r`, the signer started without a question, and signed a slot again for a wiped node with a false floor.
- **Cause:** A line without a stamp counts as the operator's present word, unless its file's times show a copy. The guide's other edits leave such a line too, until a signer starts.
- **Fix:** None yet.
- **Test:** `just bugs -k 1644` is expected to fail.
