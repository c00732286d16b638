# Bug 2240: a root that could not be saved renews the age

- **Found by** seed 25832104708 of the explorer, the only failure among 4,000 fresh seeds at `a9f335d2`. Those were 1,000 each from 62300000, 4357267296, 8652234592 and 25832103776, of which the last two have lanes.
- **Seen:** Slots follow consensus. A node's latest stored root is from 7.9 s, and its folder is then taken away. At 9.6 s a `set_last_root` of blocks that it holds fails with a disk fault.
  The node stays current until 14.6 s, and its status gives the stored root with the age of the named one. The status shows the disk fault too.
- **Cause:** One lane had been rooted part of the way to a root that was then refused. Such an ancestor takes the date of the named root once the node holds that, so that a health check does not flap
  during one sync. Nothing tied it to the root that it had been on the way to, so it took the date of one that was named three seconds later and never stored.
- **A wrong guess:** that the model had missed a part of D4. It was right, and is unchanged.
- **Fix:** An ancestor takes no date later than the time at which it was stored.
- **Tests:** `a_root_that_cannot_be_stored_does_not_renew_the_age_of_one_that_was_stored_before`, which fails without the fix, and the seed's own.
