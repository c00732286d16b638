# 310. An engine that only names roots never catches up on a disk with a limit

## How it showed

An independent tester found it on real processes, beneath [bug 307](307-a-syncing-engine-never-caught-up.md). It is older than that.
Slots followed consensus, with `slot_ms` at 400. A node with a limit of 24 blocks was 200 behind a chain that made 20 in a second, and its archive was down or slow.
Its engine named each new root, opened no slot and awaited no block. After 60 s it was 1,104 behind. That breaks P44 and P50. Nothing is lost.

It caught up in 3.5 s if it also opened each new slot and awaited its block, and in 5.5 s if it awaited the old blocks in turn.

## Cause

Without room, ancestors come two in a slot's time ([bug 36](36-a-node-at-its-limit-stopped-following.md)). `Schedule::pace` measures that time from the opened slots, and gives `slot_ms` if there are none.
So a chain that is faster than both the archive and two blocks in `slot_ms` runs away.

## Tests

They are in `syncing_without_room.rs`. `an_engine_that_only_names_roots_outruns_a_fast_chain_without_room` is expected to fail, and shows it.
`a_client_that_names_old_roots_quickly_does_not_take_the_disk_over_its_limit` guards what the tries broke.

## Failed tries

Two rules were built, and run in the protocol's test network. Each measures the pace from the named roots too, and each makes the first test pass.
But a client that works through a backlog names roots as fast as a fast chain would. Here it names 200 of a chain that stands still. The limit is 24 blocks, and the archive takes one in 160 ms.

| the pace counts | most blocks held: all named at once | 50 in a second | 25 in a second |
| --- | --- | --- | --- |
| opened slots only, as now | at most 24 | at most 24 | at most 24 |
| the further roots of the last 4 s too | 64 | 169 | 158 |
| the same, by the slowest of those four seconds | 23 | 23 | 152 |

So both break P73 with an archive that is up and fast enough. Slot numbers do not give the pace either, since they may have gaps of any size.
A fix needs to know which named roots are new. The peers' answers to polls could tell, but a hostile peer would then have a say in how full the disk gets. That was not built.

## Outcome

Closed by [letting the store set the pace](../the-store-sets-the-pace.md) (`6740dc3b`). `an_engine_that_only_names_roots_outruns_a_fast_chain_without_room` now passes.
