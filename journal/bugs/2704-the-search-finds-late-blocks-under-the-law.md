# Bugs 2704 and 2705: the random search finds late blocks under the law (open)

The search over seeds 0 to 299 fails in eight scenarios. Its test now asks for exactly those to fail, and only for timeliness. Each bug has a marked test. No fix was tried.

**2704.** Seven are overloads, which the search draws for an eighth of the seeds. From 3 s into them, 67 to 97% of the signed bytes were on time, where the aim is 99. [The grid](../law.md) shows the same.

**2705.** In `kestrel sim --explore 1 --seed 228`, six nodes of nine are down and links are unlimited. A leader takes 2.6 s to send 800 kB. Another node reports the slot missing at its deadline, which is true, and completes it 345 ms later.
The scenario passes at `f895d805`. That the law holds the block back is a guess.
