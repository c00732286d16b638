# 2640. Last witnesses crowd a tiny disk

**Open.** Nothing is lost, and the node goes on rooting.

- **Found by** the script of [bug 722](722-no-room-for-the-checkpoint.md), on a busy machine. After a minute without its archive, a node on a disk of 5 MB was still 2,100 blocks behind 88 s later.
- **It is new since `cc66ecaa`.** Three such nodes of each build ran side by side, with 50 blocks a second. Those of `cc66ecaa` rooted 115 to 150 blocks a second, with a checkpoint of 0.5 MB.
  Those of `f895d805` rooted about 25, with a checkpoint of 1.45 MB, and had a disk fault nearly throughout. The script failed in one run of three. Disks of 10 and 20 MB caught up in all.
- **Cause, by those sizes and the code:** the fix of 722 gave witnesses a share of a disk that has been full. [A block's last witness](../the-last-witness.md) now passes that share, as it must. Each live block that is completed
  while the node is behind adds 1.3 kB to the checkpoint, and five times that with the reserve, which no move to the archive frees. So about 800 such blocks take 5 MB.
- **Not done:** refusing those blocks would be a failed write, which holds back the repair that frees the disk. A header alone makes no proof. The ledger would have to decline live blocks while the store says that witnesses have their share.
- **Test:** `just bugs -k known_722`. It has no Rust test.
