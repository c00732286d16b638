# Bug 2003: an overload dropped witnesses, and blamed the disk

- **Found by** a study under load: 16 nodes on five cores, with 16 lanes of 500 bytes every 10 ms.
- **How it showed:** 18,929 to 48,316 `evidence_unsaved` events in 8 s, each with the advice to give a sound disk room.
- **Cause:** A shred that is read over 4 s late waits in a queue of 4,096. The store got one only while it had under 16 witnesses of any kind. An overloaded node hears the store once in a long turn, so the queue drained by at most 16 a turn.
- **Fix:** Only those witnesses count, and the store gets half as many as wait, if that is over 16. They do not use up the room of the sets that the node takes.
- **Not chosen:** A longer queue only puts the drop off. Handing all over at once would put every small burst ahead of the next block.
- **Result:** In one pair of such runs on a shared machine, 18,929 events became none. Hardly a block was on time in either, and leaders refused 818 and 3,722.
  Three later runs had fewer cores to spare, and showed no event with either build, so they prove nothing.
- **Tests:** `an_overloaded_node_whose_disk_is_sound_keeps_every_set_that_it_reads_late`, and `wire/overload_drops_late_witnesses.py`, which gives 2,940 events at `cc66ecaa`.
- **Cost:** Under a flood that is within the signers' rations, a block can wait behind about 2,000 witnesses.
