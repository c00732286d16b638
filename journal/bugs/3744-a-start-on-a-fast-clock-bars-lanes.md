# Bug 3744: a start on a fast clock bars a validator's lanes (open)

- **Found by** an independent test of recent fixes, on real processes.
- **Seen:** With three lanes and a clock that was an hour fast for the first second, a validator refused 28 of 29 slots, with no warning. This is the rest of 3620.
- **Cause:** The guard's test for slots that began before the process counts another lane's block of the running slot.
- **Fix to try:** Use `is_passed` there too, after a look at whether a wiped node is still barred.
- **Test:** `just bugs -k 3744`, which is marked.
