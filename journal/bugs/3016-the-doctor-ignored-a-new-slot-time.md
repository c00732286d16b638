# Bug 3016: the doctor ignored an epoch's new slot time

- **Found by** the work on changes of the slot time.
- **Seen:** The doctor's hours of room, and its limit for a write, went by the validator file's slot time. So does the choice of the allocator's arenas, which several busy shards need.
- **Cause:** Both read only the validator file.
- **Fix:** The doctor takes the epochs of the data folder and of `[start]`, so it also probes the members and the addresses that those list. The number of shards follows the load, and not the slot time.
- **Tests:** `the_doctor_judges_the_disk_by_the_slot_time_of_the_stored_epochs`, which fails with the last release's program.
- **Left:** The arenas must be chosen before the first thread starts, so they still go by the validator file, or by `shards`. The doctor does not know of a member that has moved without an epoch.
