# Every want gets its turn

## The problem

Bugs 807, 808, 820 and 866 had one cause: each turn went through everything that was wanted, from the first. Its time grew with the backlog, and whatever came first took the pace.

## Options

Only the chosen ones were built. The others were rejected by calculation.

| option | verdict |
| --- | --- |
| Drop wants beyond a bound. | A true parent or a client's wait would be forgotten in silence. |
| **A rota: a new want has its turn at once, and the others in rotation.** | Chosen for waits and for lacking parents. A round costs the same for any backlog. |
| Put a named block last once it is hopeless. | 900 absent blocks need about 12 s of a 1 Gbit/s link's pace to become hopeless. A block that the peers get late would then starve behind catching up. |
| Let only the newest eight doubtful blocks go first. | At 100 Mbit/s their repeats alone fill the pace for about 14 s. |
| **Give doubtful blocks half of the pace and what is left over, longest wait first.** | Chosen. It holds on any link, and changes nothing while the pace is idle. |

A request that waited over 2 s for the pace used to lose its record, and would so have counted as new again and again. It now keeps it.

The first tests passed without the fix, since the peers' tips had already brought their blocks. Once mended, they failed with it too: a true block took 3.1 s beside 900 absent ones.
Each request also asked for 64 ancestors' headers, for which a peer charges in advance. Beyond 16 doubtful blocks, a request now asks for one block's headers alone.
