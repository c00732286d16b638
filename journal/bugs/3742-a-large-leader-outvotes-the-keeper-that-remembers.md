# Bug 3742: a large leader outvotes the keeper that remembers (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With stakes of 55, 15, 15 and 15, the leader and one keeper lost their disks, and one sound keeper was cut off. The wiped keeper passed for new, and a slot was signed twice.
- **Cause:** The keeper that remembers the old file has under a fifth of the others' stake, and the wiped leader agrees that there was none.
- **Fix to try:** Weigh witnesses against the others' stake without the largest other member.
- **Test:** `just bugs -k 3742`, which is marked.
