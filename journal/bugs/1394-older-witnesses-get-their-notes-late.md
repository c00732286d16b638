# Bug 1394: older witnesses get their notes late, once a fixed set has an end (open)

- **Found by:** reading the code, for bug 1302.
- **How it shows:** If the set is forgotten first, a later equivocation in such a slot stays unconfirmed.
- **Cause:** A start notes the leaders of the latest 1,024 witnessed slots. Older ones wait for their turns, at two a second.
- **Fix:** None yet. Noting the leaders of a fixed set from the start was tried for bug 1302, and held up blocks on a slow disk. It was not tried for witnesses alone.
- **Test:** `the_leaders_of_older_witnesses_are_noted_as_soon` is expected to fail.
