# A verdict on each promise, at `442c86d7`

An independent test made this record, on 32 shared cores at a load of 75 to 145. Of 133 promises, 93 held, 38 are broken and two were not checked.
A promise that an open bug in the README contradicts is broken, whether or not that bug was run.

- **Records,** at `442c86d7`: six clusters of 4 to 10 validators, under load and faults for 45 s each, with 1,287 final blocks and 465,000 checks. No rule broke, and a directed run for Q37 and Q57 passed.
  The load and the checker are an earlier independent test's. They had one or two lanes, both schedules, changing members, followers, a transport, an archive, delay and up to 15% loss.
  Faults were kills, pauses, cuts, twins, altered and replayed packets, a wrong root, 20 power cuts on ext4, failed and hung syncs, and old, full and unmounted disks.
- **`tests/bugs`,** at `93088bcc`: of 269 scripts, 240 passed, 16 failed as expected, two marked `sometimes` passed, and **11 failed**.
  At `442c86d7` the 61 for the tools and for fetches ran again: 55 passed, five failed as expected, and one was skipped. Run by itself, that one shows the open bug 1841.
- **The scripts that first showed the known bugs,** at `93088bcc`: 93 of 105 passed, and **12 did not**.
- **CI** means a full run of `64bd9b4f`, which this test only read. Its 2,563 Rust tests, the history tests, the ecosystem checks and two cluster runs passed. Of the audit, 289 tests passed and **two failed**.
- **Reading the latest fixes** found [bug 1860](bugs/1860-archived-fetches-hold-up-a-local-one.md), which is fixed.

## The unexpected results

Reruns were at `93088bcc`, with the control and on `7af1a356`. They were outside the suites, but the machine was still loaded. None showed a regression.

| script | first result | reruns |
| --- | --- | --- |
| 723, 832, 931, 1103 in `tests/bugs` | Passed, although expected to fail. | All pass. Each script tests the fixed part of a bug that is partly open. |
| 779, 780 in `tests/bugs` | 6 of 50 and 53 of 100 blocks were refused as over capacity. | All pass. |
| 583 in both sets | Nine of 57 blocks were refused. | The copy in `tests/bugs` passes. The first script had two refused, and one on `7af1a356`. The controls pass. On a quiet machine it passed twice at `442c86d7`. |
| 819 in both | Could not tell: a root was refused. | All pass, except that the first script's control could not tell. |
| 828 in both | Four and six of about 1,400 completions were late or repaired. | It failed three of five runs, and one of five on `7af1a356`. The control passed. Both passed the last two runs, when the load had fallen. |
| 834 in `tests/bugs` | The machine was too slow to fill the memory. | One run was stopped after 120 s. The next passed in 131 s, against 109 s on `7af1a356`. The control passed. |
| 1321 in `tests/bugs` | Could not tell: a read after the removal of objects did not give `DATA_LOSS`. | All pass. The first result is not explained. |
| The first scripts of 702, 703 | Could not tell: the signer never connected. | The same on `7af1a356`, and the controls pass. A signer now refuses copied records. The updated copies pass. |
| The first script of 762 | The recovered root was later than the copy's. | The same on `7af1a356`, and the control passes. The updated copy allows that, and passes. |
| The first scripts of 779, 780, 782, 831 | Could not tell. | The same with the control and on `7af1a356`. Their harness names the first root in a way that leaves no node ready. So the passes of 742 and 832 in that set prove nothing. |
| The first scripts of 245, 561 | Showed the open bugs 105 and 561. | None. |
| The audit's `test_a_node_catches_up_on_a_disk_smaller_than_the_chain`, in CI | Under consensus a node had 6.55 MB with a limit of 6. On the clock the peers' archive filled, and catching up took over 60 s. | At `442c86d7` the first passed three times, as on `7af1a356`, and the second once. The excess is not explained. |

## The verdicts

*Held* covers only the stated evidence. Numbers are bugs: open ones after *broken*, and otherwise their scripts in `tests/bugs`.

| promise | verdict | evidence |
| --- | --- | --- |
| Q1 to Q3, Q8 | held | Records: each block matches a finished `Publish`, with twins and altered packets. |
| Q4 | **broken** | 86, 709, 931, 1393, 1496, 1497, 1498. It held for the records' twins. |
| Q5, Q38 | held | The records' proofs verify. 768 and 872 pass. |
| Q6 | **broken** | 66, 182, 351, 401, 490, 742, 749, 848, 1150 |
| Q7 | **broken** | 69, 138 |
| Q9 to Q11 | held | Records: reads after kills and power cuts, and no final block pruned. |
| Q12 | held | Records: forks completed, and the losers were pruned. Memory with twenty forks of 8 MB was not measured. |
| Q13 | **broken** | 739, 741, 759. That load was not run. |
| Q14 | held | Only 825 and 826, which pass. |
| Q15 | **broken** | 750, at a transport. It held in the records, and 704, 1620 and 1624 pass. |
| Q16 | **broken** | 1623, in the library. It held over gRPC in the records. |
| Q17 | **broken** | 380, 739, 832 |
| Q18 | held | Records. 1301 and 1526 pass. |
| Q19 | **broken** | 1280, 1560, 1562, 1644, 1760. It held in the records, which have no signers or spares. |
| Q20, Q21 | held | Records. 701, 705 and 1205 pass. |
| Q22 to Q25 | held | Records. 710, 721, 775, 1234 and 1303 pass. |
| Q26 | held | Only CI. |
| Q27 to Q29, Q31, Q33 | held | Records. 777, 865 and 1326 pass. |
| Q30 | held | Records. A node that is wrongly ready, as under Q42, was not tried. |
| Q32 | held | Records. 720, 808, 1780, 1781 and 1860 pass. |
| Q34 | held | The records' wrong calls. 793 and 868 pass. |
| Q35 | **broken** | 1496, 1498: a node that was away may not get a proof. No told proof was lost in the records. |
| Q36 | held | Records. 934 and 1302 pass. |
| Q37 | **broken** | 931, 1393, 1496, 1497 |
| Q39, Q41 | held | Records: no root fell. 232, 774 and 1322 pass. |
| Q40 | **broken** | 715, seen once. It held in the records. |
| Q42 | **broken** | 105, 1281 |
| Q43, Q44 | held | Records. 713, 778, 1031 and 1203 pass. |
| Q45 | **broken** | 712. It held in the records once peers had answered. |
| Q46 | **broken** | 660, 725, 726. It held in the records. |
| Q47 | held | Only CI, and 1526, which passes. |
| Q48, Q59 | **broken** | As Q4 and Q6, and 652 with lanes. |
| Q49, Q51 | held | Records, and CI for the codes. |
| Q50 | **broken** | 1115 |
| Q52, Q55, Q56 | held | The records' wrong calls, and CI. |
| Q53 | held | Only CI. |
| Q54, Q58 | held | Records with changing members. 835, 1032, 1282 and 1304 pass. |
| Q57 | held | The directed run. |
| Q60 to Q64 | held | Records. 792, 813, 814, 833, 1020 and 1021 pass. |
| Q65 | **broken** | 1496, 1497. Its deliveries were right in the records. |
| Q66, Q68 | held | CI. 809 and 1321 pass. |
| Q67 | **broken** | 1622 |
| Q69 | held | Records: votes were genuine and came once. |
| Q70 | **broken** | 1283 |
| Q71 | held | Only CI. |
| Q72 to Q74 | held | Records. 776 and 935 pass. |
| Q75, Q78 | held | Only CI. |
| Q76, Q80 to Q82 | held | Records, with one tier. 791, 810, 811, 862 and 1051 pass. |
| Q77 | **broken** | 102, 1285 |
| Q79 | not checked | No validator was loaded with followers. |
| Q83 | **broken** | 723: the node may not start. Nothing that was confirmed was lost in the records. |
| Q84, Q86 | held | Records. 704 and 867 pass. |
| Q85 | **broken** | 562, 660, 1646 |
| Q87 | held | Only CI. |
| Q88 | not checked | No long history was made. |
| Q89, Q90 | held | Records. 651, 801, 806 and 1034 pass. |
| Q91 | held | CI. 722, 1326 and 1860 pass. |
| Q92, Q93, Q95 | held | CI. 804, 805, 1251, 1252 and 1320 pass. |
| Q94 | **broken** | 321, 1567, 1646, 1660, and the audit's failure above. |
| Q96, Q98 | held | 760, 839 and 953 pass. |
| Q97 | **broken** | 1137, 1392, 1564, 1803, 1841 |
| Q99 | held | CI. 785, 954, 1076 and 1235 pass. |
| Q100 | held | 763, 764 and 838 pass. |
| Q101 | held | CI. 940, 1075, 1643 and 1801 pass. |
| Q102 | **broken** | 1803. The records' folders verified. |
| Q103 | **broken** | 1800 |
| Q104 | held | Only CI, and 827, which passes. |
| Q105 to Q107 | held | CI. 869, 1011 and 1324 pass. No real systemd was run. |
| Q108, Q110 | held | CI. 873 and 948 pass. |
| Q109 | **broken** | 1562, 1644 |
| Q111 | **broken** | 735: replacing a stolen key can take more than an epoch and a restart. |
| Q112 | **broken** | 1103, 1528 |
| Q113, Q114 | **broken** | 1280, 1560, 1562, 1760 |
| Q115 | held | 766, 787, 788 and 893 pass. |
| Q116 | held | Records. 790 passes. A stolen transport key was not tried. |
| Q117 | held | 727, 836, 1014 and 1761 pass. |
| Q118 to Q123, Q125 | held | CI. 807, 823 and 840 pass. |
| Q124 | **broken** | 717, 1641: two figures that an operator watches can be untrue. |
| Q126 | **broken** | 380, 401, 590, 652, 717, 740, 742, 832 |
| Q127 | **broken** | 106, 109, 281, 466. None of them makes a node take a wrong block or proof. |
| Q128 | **broken** | 111, 139, 191, 400, 465, 730, 732, 737, 747 |
| Q129 | **broken** | 203, 561, 748, 1115, 1470, 1622 |
| Q130 | **broken** | 1563 |
| Q131 to Q133 | held | CI, with the demo. 794, 795 and 796 pass. |

Bugs 1820, 1880 and 1881 were listed after these verdicts, which do not take them into account.
