# Bug 1281: a copy on another machine goes unnoticed (open)

- **Found by:** the author of the fix of [1104](1104-a-copied-node-left-the-word-that-nothing-is-final.md), of which this is the rest.
- **How it shows:** A copy of a folder from `kestrel init` that cannot see the original still takes it that no block is final.
- **Cause:** See that page.
- **Fix and test:** None yet.
