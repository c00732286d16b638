# Bug 715: four tips were refused

**Seen** once, among 2,000 overloaded validators with 16 lanes, in a run in which leaders refused 12 blocks of the scripted chain.

**Open,** and not reproduced. By reading, the launcher can draw a refusal that is right in three ways, each of which needs a call that is seconds late:

- It computes the chain's ids ahead, and names them by the clock. A leader that signs its block only after a descendant was named refuses that root, which no real consensus could have had.
- Its word that nothing is final arrives after a cut, and takes back the tips that are still being fetched.
- An older cut arrives after a newer one.

Which of them happened, if any, is not known.

It has no test. The run's summary does not name the tips, and each of these refusals is right, so a test that forced one would show no bug. No run was made to look for it.
