# Bug 754: the explorer's model has excuses

**Found** by a review of the journal. The model had been taught to excuse what the explorer found.

**Partly fixed.** The excuses for 710 and 720 went with those bugs, and seeds with bit 34 have a lane that lags. 96 such seeds passed afterwards. No long search has been run.

**Open,** with no marked test. The model still excuses a gap in a subscriber's roots after a lost segment, and any loss that a recovery newly names. It does not check that a cut is saved at once.
