# Bug 3667: the signer of release 0.3.0 refuses the records that a later one has written

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** A signer that goes back calls its records a copy, and does not start.
- **Cause:** The first line now ends with a checksum, which 0.3.0 takes for part of the stamp.
- **Open.** That release leaves no room for a checksum in the file, and one beside it could not be written in the same step. No fix has been tried. [The way back](../../docs/stability.md#upgrade-to-a-compatible-release) is one edit.
- **Tests:** `just bugs -k 3667` shows it.
