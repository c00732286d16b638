# 1113. Repair overlooked the one node that must have a parent

**Seen** in measuring bug 747. Of 28 nodes that lacked a parent of 8 MB, 16 had not connected its child after 10 s.

**Cause.** After a refusal, requests favoured the last peer that had sent any of the block, or else the parent's leader. The first had only a part, and the second had cheated.

**Fix.** The child's leader is now asked first, and as rarely as the parent's: by about 32 nodes of a cluster.

**Tests.** `the_sets_that_only_the_next_leader_has_are_asked_of_that_leader`. Without the fix, no node of that set-up had connected the child after 5.5 s.

**Cost.** A leader that builds on a block which others lack serves more of it. If it lacks the block too, it wastes one copy of those requests.
