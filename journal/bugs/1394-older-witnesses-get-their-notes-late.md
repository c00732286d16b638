# Bug 1394: older witnesses get their notes late, once a fixed set has an end

- **Found by:** reading the code, for bug 1302.
- **How it shows:** If the set is forgotten first, a later equivocation in such a slot stays unconfirmed.
- **Cause:** A start notes the leaders of the latest 1,024 witnessed slots. Older ones wait for their turns, at two a second.
- **Fix:** A start walks the older witnesses of the validator file's set, sixteen slots at a time, and notes the leaders that lack a note. It goes on only while under 32 notes wait for the disk, since blocks wait behind them.
  No epoch is forgotten until the walk has ended, so a crash or a fast chain cannot overtake it. Noting the leaders of a fixed set from the first had failed for bug 1302, and would not help the folders that exist.
- **Cost:** If slots follow the clock and the node has over 1,024 witnessed slots, each start reads the index for each of them, for as long as the file's set has an end and is not forgotten.
- **Test:** `the_leaders_of_older_witnesses_are_noted_as_soon`, which was expected to fail, and `an_ended_set_is_forgotten_only_once_the_leaders_of_its_witnesses_are_noted`, which fails if forgetting does not wait.
