# 2642. The first blocks of an overload wait for its end

**Open.** It has no marked test.

- **Seen:** `TROUBLE_SECONDS=35 python tests/bugs/network/rough_weather.py overload`, or `policers`, prints the wait of the chain's slowest block. Six nodes on links of 30 Mbit/s are offered 3 MB in each slot for 35 s.
  At `ad204970` that block took 37 and 40 s. Nearly all that was signed after the first seconds came on time, but nothing could connect.
- **Not new:** `f895d805` took 33 s, and behind policers never finished.
- **Likely cause, by the code:** blocks are signed before any node has a grant, and their waves fail. Repair then gets only what new waves leave of the grant, and at first only the leader has the block.
  The aim for signed bytes counts from 3 s into an overload, and so does not see this.
- **A way out, not tried:** count an incomplete signed block against its lane's share, so that no new block is taken before it is mended.

## The law's side

- **Seen** on real processes: `TROUBLE_SECONDS=35 python tests/bugs/network/rough_weather.py overload`. Blocks that were signed before any grant took 44 to 47 s. The detectors before the law took 33 s, or never finished.
- **Cause:** Not traced. Repair gets only a tenth of a grant while leaders fill the rest, and every node lacks the same sets.
- **To try:** An old block that most nodes lack should take the grant before new ones do.
- **Test:** It has no marked test yet. That script prints the slowest block.
