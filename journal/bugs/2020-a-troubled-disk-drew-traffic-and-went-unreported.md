# Bug 2020: a slow, hung or full disk drew several times the stream, and a hung one went unreported

**Seen** with a library that delays one node's syncs. Among four nodes at 20 MB/s, that node received 4.97 bytes for each byte of the blocks, against 1.41 before.
If its disk hung, it called itself overloaded, logged nothing, and had `kestrel_disk_fault` at 0. Among four it was also half of a leader's panel, so every set drew laps.

**Cause.** A set for which the write queue has no room is *declined*: it is emptied, and takes only shreds from repair. But statuses read only its stage, and so said
that it lacked everything. Partners pushed it until the slot was over, and the node dropped each push. The judge took the same sets for a failed wave, and the gauge for harm.
A disk fault began only with a write that *failed*, and a hung write has no result.

**Fix.**
- A set is *delivered* once it is whole, and stays so if it is declined. Statuses, echoes, the judge and the gauge go by that. Repair still goes by what is whole.
- A full disk had the same bug by another way, which the report did not name: a failed write emptied its set without declining it, so pushes rebuilt it again and again.
  That was worse, at 250,688 shreds for sixteen blocks of 4 MB, against 119,200 with a hung disk and none with a sound one. Such a set is now declined too, if the disk already has a fault.
- A disk has a fault if writes of any kind have waited for 10 s and none has had a result. That is as long as a publisher waits for it. The first result ends the fault, and a pause of the whole process does not count.
- Dropping sets for the disk's sake is logged, once a minute at most.

**Tests.** `slow_disks.rs` in `protocol`, and `slow_disk_loads_its_peers.py` and `hung_disk_is_not_reported.py` in `tests/bugs/field`. The node now receives 1.40 bytes for each.

**Cost.** While a disk hangs, calls that wait for a write fail with the disk fault, as they do when writes fail. Before, they waited without end.

**Rejected.** Declining a set at its first failed write. One push mends a single failure within 100 ms, while repair holds back for 500 ms after it, and a test pins that.
Saying nothing of a declined set does not help either, since a leader takes silence for a shortfall.
