# Bug 1077: the doctor approves an archive that cannot be written (open)

- **Found by:** an independent test of the tools for operators.
- **How it shows:** Two users share an archive. `kestrel doctor` passes for a node that cannot write to it.
- **Fix and test:** None yet.
