# A verdict on each promise, at `a87b96fb`

An independent test of the core made this record.

- **Records:** nine runs of `cases/record/load.py` (seeds 10301 to 10306, and 10311 to 10313), with 5,131 final blocks and 1.09 million checks. The checker is the earlier `check.py`, changed to skip the zero keys of `GetLeaders`. No other rule broke.
  They had 5 to 7 validators, 1 to 4 lanes, both schedules, changing members, followers, a transport, archives, three codings and up to 15% loss. Disks were tmpfs.
  Faults were kills, pauses, cuts, partitions, twins, wrong roots, clock steps, late openings and epochs, failed and hung syncs, and old, empty, full and unmounted disks.
- **Calls:** 83 new checks on single calls. **Fuzz:** 238 rounds of random calls and kills, with a new checker. **WAN:** runs with delay and limited links.
- Numbers below 1030 are the scripts of known bugs, run once each on shared cores. Those from 1030 have pages in [bugs](bugs).

*Held* covers only the stated evidence. It does not clear an open bug that was not run.

| promise | verdict | evidence |
| --- | --- | --- |
| Q1, Q3, Q8 | held | Records and fuzz: each block matches a finished `Publish`. |
| Q2 | not checked | No packet was altered. |
| Q4, Q37 | held | Twins in the records. 189, 767, 769 to 773, 930 to 932 and 936 pass. The open 80, 86, 709 and 882 were not run. |
| Q5, Q38 | held | The records' proofs verify, with fixed sets. 768 passes. 881 and forged proofs were not tried. |
| Q6 | **broken** | 1030, 825 to 828, 830, 831. It held in the records. |
| Q7, Q24 | held | Records and WAN: each slot had a verdict, and none came early. |
| Q9, Q10, Q11 | held | Records: reads after kills with no peer, and no final block pruned. |
| Q12 | held | 24 forks of 8 MB took 74 MB, and all 23 losers were pruned. |
| Q13 | not checked | Three cores. |
| Q14 | **broken** | 825, 826 |
| Q15, Q16, Q18 | held | Records. 704 passes, with `DATA_LOSS` and a refetch. |
| Q17 | **broken** | 1030, 832. Wrong calls had the right codes. 779, 780 and 864 pass. |
| Q19, Q20, Q21 | held | Records and calls. 700 to 703 and 705 pass. The open 893 to 895 and 949 were not run. |
| Q22, Q23, Q25 | held | Records. 710, 721 and 775 pass. |
| Q26 | not checked | |
| Q27 to Q31, Q33 | held | Records and fuzz. 711 and 933 pass. |
| Q32 | held | Records. 720 and 808 pass. |
| Q34 | held | Two malformed calls. The library was not tried. |
| Q35, Q36 | held | Records. 934 passes. No proof was damaged. |
| Q39 | held | Records and fuzz: no root fell. |
| Q40 | **broken** | 1033 |
| Q41 | held | Fuzz: `last` cured every wrong root. 774 and 935 pass. |
| Q42 | **broken** | 105. 711, 814 and 933 pass. |
| Q43 | **broken** | 1031. 713 and 778 pass. |
| Q44 | held | Records. |
| Q45 | **broken** | 1031, with `--settings`. |
| Q46 | **broken** | 1032, 1034. It held in the records, the fuzz and the WAN. |
| Q47 | held | Two clock faults lost nothing. Reports were not judged. |
| Q48 | **broken** | 828 |
| Q49, Q52, Q53 | held | Records and calls. `await_proposal` was not tried. |
| Q50 | **broken** | 828. Gaps up to 2^63 worked. |
| Q51, Q55 | held | Calls: the codes, and seven bad entries that harmed nobody. |
| Q54, Q58 | **broken** | 1032. Changes of members, stakes and block size held. |
| Q56, Q57 | held | Calls: a block came by id beyond the epochs, was voided, and stayed so after a kill. The warning was not checked. |
| Q59, Q64 | **broken** | 1021, 827. 813 passes. |
| Q60 to Q63 | held | Records and calls. 774, 814, 833 and 935 pass. |
| Q65 to Q68 | held | One record, and calls. 772, 773, 808 and 809 pass. The open 1012 was not run. |
| Q69, Q70 | held | Records: votes were genuine and came once. Two error codes. Shares were not tried. |
| Q71 | not checked | |
| Q72 to Q74 | held | Records and fuzz. 776 passes. |
| Q75, Q77 to Q79 | not checked | |
| Q76, Q80 to Q82 | held | Records, with one tier. 791, 810 and 811 pass. |
| Q83, Q85, Q86 | held | Records. 660 and 867 pass, but 660 shows only sometimes. |
| Q84, Q88 | not checked | |
| Q87 | held | Only that a second node on a running one's config is refused. |
| Q89 | held | Records and calls: SIGTERM ended with 0. |
| Q90 | **broken** | 1034. Clients' reads held, and 651 passes. |
| Q91 to Q93, Q95 | not checked | No outage of the archive was judged in a record. |
| Q94 | **broken** | 743 |
| Q96, Q98 to Q101 | not checked | Only 785, which passes. |
| Q97 | held | One recovery in a record. |
| Q102 | held | Every sound folder verified. 708 passes. |
| Q104 | **broken** | 827 |
| Q103, Q105 to Q108, Q110 to Q112 | not checked | |
| Q109, Q113, Q114 | held | Only 700, 702 and 703, which pass. |
| Q115 | not checked | 787 passes, and 788 could not tell. |
| Q116 | held | Records: no lone node stopped signing. |
| Q117 | held | Only 727, which passes. |
| Q118, Q119, Q122, Q123, Q125 | not checked | |
| Q120, Q121, Q124 | held | Only one call without the token, 823 and 841. |
| Q126 | **broken** | 1030, 782, 832 |
| Q127, Q128 | not checked | Only 819, which passes. |
| Q129, Q130 | not checked | See the leads. |
| Q131, Q133 | not checked | |
| Q132 | held | Only 794, which passes. |
