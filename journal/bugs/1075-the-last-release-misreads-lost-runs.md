# Bug 1075: the last release misreads runs of lost segments (open)

- **Found by:** an independent test of the tools for operators.
- **How it shows:** After going back to `f09f8360`, `inspect --verify` fails.
- **Cause:** That release misreads the record of a run of lost segments.
- **Fix and test:** None yet.
