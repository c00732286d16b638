# 216. A wrong root behind many others got no outcome

**Seen** by an independent tester, from reading. If 256 later roots were named while a wrong one waited, neither `rooted` nor `root_refused` followed. A first fix moved that to 16,640, and its review found bug 232.

**Cause.** The oldest waiting root was forgotten, since a later one covers its ancestors. A wrong root is no such ancestor.

**Fix.** No named root is forgotten. A bound cannot be had with the promise: a node that is far behind must take new roots, and must not refuse a true one. Rooting, taking back and probing no longer look through all of them.

**Tests.** `every_wrong_root_is_refused_although_hundreds_were_waiting`, and `a_wrong_root_is_refused_although_seventeen_thousand_were_named_after_it`, which was expected to fail.

**Cost.** About 100 bytes for each root that waits, by arithmetic: 22 MB a lane for each day of 400 ms slots in which the node roots nothing. Only the client or a trusted upstream can add one.
