# Bug 2500: the first blocks of an overload wait for its end (open)

- **Seen** on real processes: `TROUBLE_SECONDS=35 python tests/bugs/network/rough_weather.py overload`. Blocks that were signed before any grant took 44 to 47 s. The detectors before the law took 33 s, or never finished.
- **Cause:** Not traced. Repair gets only a tenth of a grant while leaders fill the rest, and every node lacks the same sets.
- **To try:** An old block that most nodes lack should take the grant before new ones do.
- **Test:** It has no marked test yet. That script prints the slowest block.
