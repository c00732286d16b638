# The built-in stakes and latencies

**The problem.** The measurements that we have (951 Solana validators with their cities, and pings between 74 cities) are
not ours to ship. The built-in models have to stand in for them, with a p99 within 15%.

**Stake** is a curve through eight published points, with a power law between each two. It meets the points exactly, and
can be cut into any number of nodes.

**Latency** is 1.5 ms plus a time for each kilometre of great circle between 24 cities. One rate does not fit: weighted by
stake and nodes, the pings give 7.2 µs/km across the Atlantic, 10.8 from Europe to Asia, 11.8 within Europe and 15 to 24
from Africa to Asia or South America. So the rate depends on the regions. The far tail is Europe to Asia, and no one rate
fits even that: at 12 µs/km Tokyo was right and Singapore took 125 ms instead of 75. Sending that traffic by way of
Singapore, as the cables do, fits both. The tenth of nodes with most stake has its own weights for the cities, since stake
leans further toward Europe and Asia than nodes do.

**The fit.** The p99 of `direct_ms` over 25 slots, in ms, as least, median and most of 40 seeds:

| nodes | built in | from the files | seeds within 15% |
| --- | --- | --- | --- |
| 30 | 106, 131, 252 | 72, 128, 206 | 30 |
| 50 | 115, 131, 184 | 82, 129, 171 | 30 |
| 1,000 | 129, 134, 149 | 125, 136, 141 | 40 |
| 2,000 | 129, 134, 146 | 125, 136, 143 | 40 |

And the simulated p99 after the last byte, for `promise.toml --nodes 500 --slots 60 --block-size 50kB`:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| built in | 199 | 208 | 218 | 210 | 226 | 209 | 230 | 195 | 212 |
| from the files | 205 | 195 | 198 | 186 | 202 | 204 | 180 | 203 | 197 |

The built-in world's p99 is 8% higher on average, and one seed in eight misses the 15%. Short runs and small clusters miss
it more often, by up to 24% in three runs of 15 slots before the Singapore route. Their p99 is set by the one farthest
leader, and a seed's leaders stand in different cities in the two worlds. Only shipping the measured data itself could
remove that difference.

**A wrong guess.** I took the scatter of small clusters for an artefact of resampling, which gives each node the city of a
random one of the rows that it stands for. Choosing the rows evenly across regions put 56 of 80 seeds within 15% at 30 and
50 nodes, against 55: no better, so the random choice stayed.
