# Bug 1782: fetched versions of an old slot go unreported

- **Found by** an independent test of the fix of [bug 1496](1496-a-transport-misses-old-equivocations.md), on real processes. `7af1a356` has it too.
- **How it shows:** A transport's client fetches two versions of a slot that is 40 s old, 1.5 s apart. It gets both, and no proof. It does get one if the slot is 8 s old, or if it does not pause.
  The threat model says that a witness is kept for at least 15 s.
- **Cause:** `RecentEvidence::witness` keeps nothing of a fetched block whose slot is long over.
- **Fix:** Such a block leaves witnesses like any other, within the same bounds. They are not shown to peers, since catching up would flood those with history.
- **Test:** `wire/fetched_versions_go_unreported.py`, which fails without the fix.
- **Cost:** A transport that catches up can fill the 25 MB of witnesses.
