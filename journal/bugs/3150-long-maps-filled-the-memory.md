# 3150. Long maps of unopened slots filled the memory

- **Found by** an independent test of the core, on real processes.
- **Seen:** 80,000 unsigned `RelayMap` messages of 17 kB, for a slot that was never opened, added 1,420 MB to a node.
- **Cause:** The room for such packets counts them, and a joined message had no greatest length but that of a split. It also kept the whole slab in which it was decoded.
- **Fix:** [Each kind of message has a greatest length](../budgets-of-messages.md#lengths), which is checked before it is kept. A joined message is copied out of its slab. The same flood adds 2 MB, and one of maps of 1,300 bytes 122 MB.
- **Tests:** `a_map_for_an_unopened_slot_takes_under_2_kb_whatever_its_length` and `only_votes_and_the_probes_of_paths_may_be_longer_than_2_kb`. The script took only a waiting message as a sign that its flood had arrived. It now also counts those that are refused as malformed, and keeps within the budget of messages, so that all 80,000 are read. It still fails on `c58a1831`.
- **Cost:** One copy for each joined message.
