# Full blocks among 250 machines, and lanes among 2,000 validators

## The questions

1. **Do 250 validators carry 8 MB every 400 ms, within a fifth of the simulator's p99?** Full blocks have been on time among 50 real validators at most, and the simulator missed
   the collapse of 125. One machine of 32 cores carries about 50 such nodes. Each needs four cores where tunnels share them, so this takes 250 machines and 1,000 cores.
2. **Do 2,000 real validators keep the promises with 16 lanes every 50 ms, at the largest blocks that the machines carry? Is their control traffic what the simulator says?**
   One machine carries 1,000 nodes with one lane and 2.5 blocks a second. This is twice the nodes and 320 blocks a second.
3. **On 125 machines of two cores, does recovery now beat the first wave alone at 8 MB?** [It was level](small-machines.md) before turns and runs came in. The limit there is the tunnels, which one machine lacks.

The network itself delays packets and loses 15% of them. In the first two, a tenth of the machines lose power in mid-run.
