# Bug 741: recovery gains nothing on machines at their limit (open)

- **Found by** [runs on small machines](../small-machines.md).
- **Cause:** Not traced. Leaders go on taking nearly every block, as in [bug 652](652-starved-leaders-take-too-much.md).
- **Test:** `recovery_halves_the_late_copies_on_machines_at_their_limit` (marked). With blocks of 750 kB and 0.012 of a core, 91% of copies are late with recovery, and 94% without. With 0.02 of a core recovery still helps.
- **Tried:** Nothing, for want of time.
