# Bug 2240: a root that could not be saved renews the age (open)

- **Found by** seed 25832104708 of the explorer, the only failure among 4,000 fresh seeds at `a9f335d2`. Those were 1,000 each from 62300000, 4357267296, 8652234592 and 25832103776, of which the last two have lanes.
- **Seen:** Slots follow consensus. A node's latest stored root is from 7.9 s, and its folder is then taken away. At 9.6 s a `set_last_root` of blocks that it holds fails with a disk fault.
  The node stays current until 14.6 s, and its status gives the stored root with the age of the named one. The status shows the disk fault too.
- **Cause:** D4 dates a root by its naming, once it is connected. The model dates it by the `Rooted` event, which never came.
- **Not decided:** whether the node should count only roots that it has stored, or the model has missed that part of D4. The model was not changed.
- **Test:** `a_node_whose_folder_is_away_is_current_only_with_a_recent_root`, marked.
