# Bugs

Each file here tells of one bug: how it showed, its cause, the fix, the tests, what the fix costs, and what was tried in vain.
Bugs 1 to 79 were found at `cfd07c8`, and the later ones since. Those that are still open are in [the known issues](../../README.md#known-issues).
An older page that calls its bug open tells how things stood when it was written.
