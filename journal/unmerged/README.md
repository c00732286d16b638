# Attempted fixes that are not in the product

None has been through CI or an independent test, and they have not been tried together. Every bug below is still open.
Apply one with `git apply --3way`, and delete it once it is merged.

| patch | aims at | state |
| --- | --- | --- |
| `cuts-and-catching-up` | 774, 776, 797, 814 | The four scripts pass on real processes. The tests of 774, 776 and 814 fail without it and pass with it. 797 has no test: one of a whole cluster took 156 s, much of it in the leader, and its cost still grew 4.3 times with 10,000 live blocks, against a limit of 4. Why is not traced. 820 still shows. |
| `signing` | 700 to 703, 766 | Not reviewed. |
| `evidence` | 767 to 773 | Unfinished. |
| `capacity` | 779, 780, 794 to 796, 819 | Unfinished. |
| `scripts` | 860 to 873 | Scripts that show these bugs. Some, and their rigs, may be missing. |
