# The cost of the fixes

What did the fixes from `f09f8360` (*before*) to `8afbb452` (*after*) cost? The main known cost is
[a second sync](bugs/704-damage-passes-for-a-torn-write.md) in each commit that completes a block.

On a quiet machine with a fast disk, the median wait rose by 1 to 2 ms, and processor time by 1 to 3%. The p99 and the wire bytes showed no steady change.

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
