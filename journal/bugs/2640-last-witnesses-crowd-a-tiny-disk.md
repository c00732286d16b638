# 2640. Last witnesses crowd a tiny disk

- **Found by** the script of [bug 722](722-no-room-for-the-checkpoint.md), on a busy machine. After a minute without its archive, a node on a disk of 5 MB was still 2,100 blocks behind 88 s later.
- **It is new since `cc66ecaa`.** Three such nodes of each build ran side by side, with 50 blocks a second. Those of `cc66ecaa` rooted 115 to 150 blocks a second, with a checkpoint of 0.5 MB.
  Those of `f895d805` rooted about 25, with a checkpoint of 1.45 MB, and had a disk fault nearly throughout. The script failed in one run of three. Disks of 10 and 20 MB caught up in all.
- **Cause, by those sizes and the code:** the fix of 722 gave witnesses a share of a disk that has been full. [A block's last witness](../the-last-witness.md) now passes that share, as it must. Each live block that is completed
  while the node is behind adds 1.3 kB to the checkpoint, and five times that with the reserve, which no move to the archive frees. So about 800 such blocks take 5 MB.
- **It was worse than it looked.** The script had been eased to accept one root in 10 s. Given a floor of ten slots a second, it failed both its runs. The rate fell from 100 blocks a second to 6 within a minute, as the index took the last room.
- **Fix:** While witnesses have their share of a disk that has been full, and the archive works, the store gives [orphans](../room-for-orphans.md) no room at all. The ledger then declines live blocks until they connect, even those that descend from a named root.
  The node of 5 MB then rooted 100 blocks a second, with a checkpoint of 0.4 to 0.7 MB. What is left is [bug 2840](2840-the-index-fills-a-small-disk.md).
- **Not done:** refusing those blocks in the store would be a failed write, which holds back the repair that frees the disk. The usual bound on orphans does not help, since it exempts the descendants of a named root.
- **Cost:** Such a node completes no new block until it has caught up. The share is 1/32 of the disk, so a large one never reaches it. A stepped node is not told its disk's size, so the explorer does not cover this.
- **Tests:** `just bugs -k known_722`, which is as strict as it first was, and `a_node_with_no_room_for_orphans_takes_new_blocks_only_once_it_has_caught_up`.
