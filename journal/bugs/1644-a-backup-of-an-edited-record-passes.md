# Bug 1644: a backup of an edited record passes for the operator's word

- **Found by** an independent test of the operator's tools, on real processes.
- **Seen:** A key was moved, and the stamp removed from its shared record, as the guide says. It was backed up before its signer started there.
  After a later restore with `cp -r`, the signer started without a question, and signed a slot again for a wiped node with a false floor.
- **Cause:** A line without a stamp counts as the operator's present word, unless its file's times show a copy. The guide's other edits leave such a line too, until a signer starts.
- **Under terms and fences:** None was built. A restore without times leaves new files with a bare line, and so does a move by `cp -r` with the guide's edit. No reading of the files tells those apart.
  - To demand that the edit is younger than its directory would refuse a script that copies and edits within one tick, and pass a slow restore.
  - The operator's word could be given by a command that stamps the record at once, and every bare line refused. That would fix it, but end the edits that the guide of `f09f8360` prescribes.

## How it ended

[Bookings took the place of terms](../failover.md). The signer still takes the line for the operator's word, but its node gets no booking for the slot. For a validator that does not book, this is a limit.

**Test:** `just bugs -k 1644`, with a validator that books.
