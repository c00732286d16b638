# Bug 1740: a start that met a full disk split the next cut

- **Found by:** reading, during the work on [bug 754](754-the-explorers-model-has-excuses.md). It was shown on the protocol's test network, and not on real processes.
- **How it showed:** The first write of a late joiner's start failed on a full disk. Seconds later, with room on the disk, a cut whose blocks were all held was saved in several writes. A crash between them would leave a part of it.
- **Cause:** A root that meets a full disk limits the next write to one block in each lane. A start set that limit too, and only a later root lifted it.
- **Fix:** Writing a start lifts the limit. That costs nothing.
- **Test:** `a_cut_is_one_write_although_the_start_before_it_met_a_full_disk`, which fails without the fix.
