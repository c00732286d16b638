# Bug 713: a slow clock keeps a node current

**Found** by a review of the journal, and shown on real processes by an independent test of the core. With a clock 8 s slow and roots that were named 8 s late, a node stayed current.

**Cause.** A root is dated by its naming and by its slot, and both were late alike. Nothing in the node can show that.

**Fix.** The peers' tips can: they are of slots that have not begun here. If as many peers have such tips as would make a node believe that its settings differ, it says `SLOW_CLOCK`.
A clock that is slow by less than the 1.5 s by which a block may be early cannot be told from a right one, and can still add that much to the age.

**Cost.** Over a third of the stake, with fast clocks or by lying, can keep a node from being current if it outweighs the other answers. It cannot end readiness that way.

**Test.** `a_node_whose_slow_clock_makes_late_roots_look_young_is_not_current`.
