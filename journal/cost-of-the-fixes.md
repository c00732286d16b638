# The cost of the fixes

What did the fixes from `f09f8360` (*before*) to `8afbb452` (*after*) cost? The main known cost is
[a second sync](bugs/704-damage-passes-for-a-torn-write.md) in each commit that completes a block.

On a quiet machine with a fast disk, the median wait rose by 1 to 2 ms, and processor time by 1 to 3%. The p99 and the wire bytes showed no steady change.

[A later series](#again-at-09e873f8) takes in the fixes up to `09e873f8`. Processor time rose by 0 to 7%, the median wait by at most 2 ms, and the p99 by at most 6.

[The last series](#again-at-ce5c5598) goes up to `ce5c5598`. Processor time showed no steady change without crashes, and rose by 4 to 14% with them. The median wait rose by at most 3 ms, and the p99 by at most 23.

## Method

    sed '/^\[\[fault/,$d' scenarios/full-size.toml > no-crashes.toml
    kestrel cluster --scenario FILE --nodes 20 --slots 40 --seed SEED --data FOLDER

Twenty real processes carried 8 MB every 400 ms, with mainnet's uneven stakes and 15% loss. A run took about 25 s, and blocks were read back and checked.
Release builds ran alternately, the older first, with no warm-up. Each pair had a new seed, which also places the nodes, so compare within a pair. Every run is below.

Each series had its own virtual machine, with 32 cores of an AMD EPYC and `net.core.rmem_max` at 4 MB. All nodes shared one virtual disk with ext4.
After each run, a synced write of 4 kB took 0.2 to 0.5 ms there (`dd bs=4k count=500 oflag=dsync`).

Waits are in ms from the leader's getting the last byte. *Wire* is the bytes sent to a live node for each byte of the blocks. *CPU* is ms for each node and MB.

## Without crashes

`FILE` is `no-crashes.toml`. **All five promises held in every run.** The host kept the cores waiting for under 0.4 s a run, in all.

| seed | build | p50 | p99 | longest | wire | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 1090804 | before | 31 | 169 | 184 | 1.50 | 12.6 |
| | after | 33 | 159 | 188 | 1.50 | 12.9 |
| 1090805 | before | 33 | 155 | 224 | 1.49 | 12.5 |
| | after | 34 | 151 | 210 | 1.50 | 12.6 |
| 1090806 | before | 78 | 230 | 233 | 1.51 | 12.0 |
| | after | 79 | 232 | 306 | 1.51 | 12.3 |

## With five nodes crashed

`FILE` is `scenarios/full-size.toml`. **Four promises held in every run, and timeliness was not tested:** five crashes among twenty are outside its bounds.
This series ran first, and the other was added for that reason. Its host was also busy, and kept the cores waiting for 15 to 59 s a run.

| seed | build | p50 | p99 | longest | wire | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 1090801 | before | 137 | 191 | 229 | 1.55 | 13.3 |
| | after | 154 | 218 | 250 | 1.59 | 16.2 |
| 1090802 | before | 73 | 260 | 333 | 1.56 | 15.9 |
| | after | 75 | 231 | 267 | 1.53 | 15.8 |
| 1090803 | before | 66 | 217 | 311 | 1.53 | 14.9 |
| | after | 69 | 187 | 241 | 1.52 | 15.4 |

The first pair is the worst: 17 ms more at the median, 27 at the p99, and 22% more processor time. The cores waited 26 s in its second run and 15 s in its first, which may explain that.

## What this does not show

The median rose in all six pairs, as a second sync would make it, but the sync was not timed apart from the other fixes. Three pairs cannot tell 1 to 3% of processor time from noise.
Slower disks, where a sync costs more, and small blocks were not measured.

## Again at `09e873f8`

Here *before* is still `f09f8360`, and *after* is `09e873f8`. The method and the kind of machine are the same, but one machine ran both files: in its turn, a build ran without crashes and then with them.
The host kept the cores waiting for under 0.3 s a turn, and a synced write took 0.2 to 0.3 ms. *Later wave* counts the times that a live node needed one for a block. None needed repair. Every run is below.

Without crashes, **all five promises held in every run:**

| seed | build | p50 | p99 | longest | wire | CPU | later wave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1091401 | before | 60 | 157 | 197 | 1.51 | 10.9 | 256 |
| | after | 60 | 158 | 225 | 1.50 | 10.9 | 366 |
| 1091402 | before | 39 | 191 | 256 | 1.52 | 10.9 | 311 |
| | after | 41 | 189 | 296 | 1.51 | 11.0 | 305 |
| 1091403 | before | 71 | 194 | 228 | 1.51 | 11.1 | 335 |
| | after | 73 | 198 | 210 | 1.50 | 11.6 | 445 |
| 1091404 | before | 65 | 173 | 245 | 1.50 | 11.1 | 313 |
| | after | 64 | 169 | 200 | 1.49 | 11.3 | 428 |

With five nodes crashed, **four promises held in every run, and timeliness was not tested:**

| seed | build | p50 | p99 | longest | wire | CPU | later wave |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1091411 | before | 72 | 260 | 266 | 1.58 | 12.7 | 200 |
| | after | 40 | 266 | 375 | 1.53 | 13.2 | 333 |
| 1091412 | before | 93 | 220 | 251 | 1.50 | 15.0 | 179 |
| | after | 93 | 220 | 268 | 1.52 | 15.2 | 160 |
| 1091413 | before | 101 | 228 | 300 | 1.54 | 12.9 | 393 |
| | after | 100 | 229 | 375 | 1.54 | 13.1 | 284 |
| 1091414 | before | 43 | 155 | 181 | 1.52 | 13.2 | 251 |
| | after | 45 | 154 | 176 | 1.53 | 14.1 | 183 |

- Processor time rose in seven pairs of eight: by 0 to 5% without crashes, and by 1 to 7% with them. The largest node's resident memory rose by 1 to 3 MB, in all eight.
- The median moved by -1 to +2 ms, apart from one fall of 32 ms. The p99 moved by -4 to +6 ms, and the wire bytes by -3 to +1%.
- The longest wait rose in five pairs. The worst two had crashes: from 266 to 375 ms, and from 300 to 375.
- Without crashes, later waves were needed 33 to 43% more often in three pairs of four. With crashes, they were needed 67% more often in one pair, and less often in three.

None of these changes was traced to a fix. No build ran a seed twice, so the noise within a pair is not known.

## Again at `ce5c5598`

Here *before* is still `f09f8360`, and *after* is `ce5c5598`. Later fixes were not timed. The method and the kind of machine are those of the series above.
The host kept the cores waiting for at most 0.4 s a turn, and a synced write took 0.19 to 0.35 ms. No node needed repair. *Memory* is the largest node's, in MB. Every run is below.

Without crashes, **all five promises held in every run:**

| seed | build | p50 | p99 | longest | wire | CPU | later wave | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1091701 | before | 37 | 217 | 232 | 1.50 | 10.7 | 440 | 87 |
| | after | 40 | 232 | 293 | 1.50 | 11.2 | 409 | 90 |
| 1091702 | before | 65 | 175 | 334 | 1.50 | 11.6 | 364 | 84 |
| | after | 66 | 180 | 230 | 1.49 | 11.0 | 406 | 85 |
| 1091703 | before | 40 | 167 | 176 | 1.50 | 11.0 | 340 | 84 |
| | after | 39 | 170 | 224 | 1.48 | 10.9 | 514 | 84 |
| 1091704 | before | 64 | 212 | 233 | 1.51 | 11.2 | 479 | 83 |
| | after | 67 | 212 | 233 | 1.53 | 11.6 | 415 | 87 |

With five nodes crashed, **four promises held in every run, and timeliness was not tested:**

| seed | build | p50 | p99 | longest | wire | CPU | later wave | memory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1091711 | before | 92 | 264 | 330 | 1.54 | 12.1 | 277 | 92 |
| | after | 92 | 265 | 275 | 1.52 | 13.8 | 349 | 93 |
| 1091712 | before | 66 | 181 | 252 | 1.58 | 13.6 | 271 | 87 |
| | after | 67 | 204 | 230 | 1.57 | 14.2 | 316 | 88 |
| 1091713 | before | 63 | 215 | 259 | 1.59 | 13.7 | 129 | 87 |
| | after | 65 | 205 | 298 | 1.59 | 15.1 | 165 | 88 |
| 1091714 | before | 87 | 221 | 255 | 1.53 | 12.1 | 354 | 92 |
| | after | 89 | 216 | 247 | 1.52 | 13.4 | 345 | 95 |

- **With crashes, processor time rose in all four pairs, by 4 to 14%,** and in three by 10% or more. At `09e873f8` it rose by 1 to 7%. Without crashes it moved by -5 to +5%.
- The median moved by -1 to +3 ms, and the p99 by -10 to +23 ms. The wire bytes moved by about 1% at most, and memory rose by 0 to 4 MB.
- The longest wait rose in three pairs, at worst from 232 to 293 ms, and fell in four.
- Later waves were needed 12 to 51% more often in five pairs, and 3 to 13% less often in three.

None of these changes was traced to a fix. The two series have different seeds and machines, so they do not show whether the fixes since `09e873f8` added the processor time.
