# Did the bookings, the new recovery, the rule for evidence or the shard break a bug's script?

CI runs none of [the bugs' scripts](../docs/testing.md#the-bugs-scripts), so all 266 were run once, six at a time. No regression was found. One new bug was, which `cc66ecaa` has too.

The first 155 ran on `c1592817`, which has all those changes: `tools`, `wire`, `record`, `store` and 24 of `clients`. The rest ran on `849dd0c7`.
Both were optimised builds with debug assertions, on 32 cores under a load of 20 to 120. The Rust programs of `library` were built without optimisation.

| folder | passed | failed | skipped |
| --- | --- | --- | --- |
| clients | 39 | 0 | 0 |
| field | 8 | 1 | 0 |
| keys | 48 | 0 | 4 |
| library | 11 | 0 | 0 |
| network | 13 | 1 | 0 |
| record | 48 | 4 | 1 |
| store | 10 | 0 | 0 |
| tools | 43 | 2 | 9 |
| wire | 21 | 3 | 0 |

The skipped ones need a build from before `cc66ecaa`: 763, 764, 785, 838, 895, 943, 945, 954, 1072, 1075, 1137, 1206, 1643 and 1801.

## Each failure

| bug | script | what further runs showed |
| --- | --- | --- |
| 105, 561, 660, 742 | `known_245_…`, `known_561_…`, `known_660_…`, `known_742_…` | They are open, and expected to fail. |
| 1646 | `new_archive_does_not_free_a_full_xfs` | It is open. A second run passed, which `just bugs` would count as a failure. |
| 750 | `transport_calls_dropped_shreds_sent` | It fails on both builds, and is now [bug 2210](bugs/2210-a-very-slow-link-takes-a-whole-wave.md). |
| 761 | `recovery_from_identity_misses_moved_blocks` | The script was wrong. |
| 583 | `known_583_stall_is_taken_for_a_limit` | It failed 2 runs of 4, and 1 of 2 on `cc66ecaa`. |
| 826 | `fast_head_crashes` | It failed 1 of 3, with one late block in ten clusters. `cc66ecaa` passed its one run, as did this build beside it. |
| 828 | `lanes_overflow_unopened` | It failed 1 of 3. `cc66ecaa` failed its one run, while this build passed beside it. |
| 819 | `false_limit_adopted` | It could not tell in 2 of 3, nor in its one run on `cc66ecaa`: a root that it names does not descend from the last. Its publishes overlap, and so can fork. |

The last four depend on timing, and these runs cannot rule out a small regression. They need a quiet machine.

## Scripts that were wrong

**1322** had failed three times running, and the first guess was the new check of epochs. But side by side it failed 3 runs of 8 on `c1592817`, and 3 of 8 on `cc66ecaa`.
It passed if a partner pushed the missed block. If that block or an ancestor came by repair, it was a bulk write, which waits 30 s for room while the archive is down and the folder is near its limit (D8).
The command gave up after 10 s, and said truly that the cut was not rooted. It now gets 50 s, and the verdict is unchanged. Twenty runs passed, of which three took the slow way. The count above is of the mended script.

**761** leaves out the block that may begin in an object of the abandoned archive, and took that for the one in slot `archived_before`. If that slot was skipped, it is a later one.
In four runs just the first rooted block from that slot on was lost, and the script failed in the two in which the slot was skipped. It now leaves out that block, and passed four runs.

## After the control law

All 277 scripts were run again, and none was skipped: `8f3efd57` and `f09f8360` were built for the 14 that need them. Those of `network` and `field`, of upgrades, and of 583 and 819 ran on a release build with the mended law.
The others ran on an optimised build of `f0cc4c80`, and `library` built its programs from the checkout. The load on 32 cores was mostly 85 to 100.

In that first run 261 passed, five failed as expected (105, 561, 660, 742 and 1646), and **eleven failed**. The script of 2380 was among those that passed, with no repeat in 26 blocks.

| bug | the first run | a second run |
| --- | --- | --- |
| 722 | The node of 5 MB crawled. | The same. That was [bug 2640](bugs/2640-last-witnesses-crowd-a-tiny-disk.md), whose fix showed [2840](bugs/2840-the-index-fills-a-small-disk.md). |
| 583, 779, 780, 1030 | 17 of 57, 13 of 50, 33 of 100 and 28 of 60 blocks were refused. | None was, nor in a third run at a load of 13 to 54. |
| 2001 | 97 of 120 slots got their block. | All did, and in a third run too. |
| 827, 828, 2031 | 1 of 200 blocks, 9 of 1,504 completions and 5 of 39 pairs were late. | None was. |
| 2020 | The hung disk's node received 2.7 bytes for each of the blocks'. | 1.4 |
| 2002 | It could not tell, since too few blocks were published. | It passed. |

The last ten all depend on timing, and most first ran beside builds and tests of a higher priority. A node that gets too little processor time is full, and the law then lowers its grant by design.
That this caused each failure is inferred from the later runs, and was not traced. In the second run of 1030, the least capacity that was told still dipped from 77 to 3 MB/s for some seconds.
