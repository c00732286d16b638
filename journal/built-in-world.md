# The built-in stakes and latencies

**The problem.** The measurements that we have (951 Solana validators with their cities, and pings between 74 cities) are
not ours to ship. The built-in models have to stand in for them, with a p99 within 15%.

**Stake** is a curve through eight published points, with a power law between each two. It meets the points exactly, and
can be cut into any number of nodes.

**Latency** is 1.5 ms plus a time for each kilometre of great circle between 24 cities. One rate does not fit: weighted by
stake and nodes, the pings give 7.2 µs/km across the Atlantic, 10.8 from Europe to Asia, 11.8 within Europe and 15 to 24
from Africa to Asia or South America. The far tail is Europe to Asia, so the rule has four rates. The tenth of nodes with
most stake has its own weights for the cities, since stake leans further toward Europe and Asia than nodes do.

**The fit.** The p99 of `direct_ms` over 25 slots, in ms, as least, median and most of 40 seeds:

| nodes | built in | from the files | seeds within 15% |
| --- | --- | --- | --- |
| 30 | 116, 127, 252 | 72, 127, 170 | 29 |
| 50 | 120, 130, 168 | 82, 128, 172 | 26 |
| 1,000 | 127, 130, 145 | 123, 136, 156 | 37 |
| 2,000 | 127, 130, 134 | 125, 135, 158 | 38 |

The medians agree within 5%. Single seeds of a small cluster do not, but neither do two seeds of the same files: the p99
there is whichever node happens to be farthest from a frequent leader.

**A wrong guess.** I took that scatter for an artefact of resampling, which gives each node the city of a random one of
the rows that it stands for. Choosing the rows evenly across regions instead gave 25, 31, 38 and 38 seeds within 15%: no
better, so the random choice stayed.
