# 731. Without carriers, forgers could garble most sets in flight once in 45 s

## How it showed

The guide to stripes listed it as a limit.

## Cause

Where heads serve everyone, any member may send any bare shred. A node that had found a forger asked for whole shreds only, but went back to bare ones when the ban ended.

## Fix

In such a cluster it now asks for whole shreds for as long as it knows a member that has forged one. The first forgery still spoils one wave for each process, and those blocks rest on laps.

## Tests

`forgers_cannot_spoil_another_first_wave_in_every_minute` failed before, as marked.

## Cost

One garbled shred, even from faulty memory, keeps its victim on whole shreds until it restarts or forgets that member. Those take more bytes and hashing, which was not measured. A forger could impose that before, by forging every 45 s.
