# 307. A syncing engine never caught up on a disk with a limit

## How it showed

An independent tester found it on real processes, while attacking a fix of [bug 267](267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md). Slots followed consensus, with `slot_ms` at 400.
A node with a limit of 24 blocks was 200 behind a chain that went on. Its engine synced as the guide says, and opened no slot. That broke P50, P73 and P86.

| the engine | archive | blocks a second | with that fix | now |
| --- | --- | --- | --- | --- |
| names each height, awaits it and reads it | up, 20 ms for a call | 10 | 354 behind after 45 s | caught up in 6.0 s |
| names the latest root, and awaits the old blocks in turn | down | 20 | 1,105 behind after 60 s | caught up in 5.5 s |

## Cause

That fix made awaited blocks wait for their turn while the trail moved. Without room, the trail fetches two blocks in a slot's time. That time is measured from opened slots, and is `slot_ms` if there are none.
So five blocks came in a second, which counted as moving. Any chain that was faster than both that and the archive ran away.

## Fix

The fix of 267 is undone.

## Tests

They are in `syncing_without_room.rs`. With the fix of 267, the node lacks 501 and 485 blocks after a minute.

- `an_engine_that_names_and_awaits_each_height_outruns_a_fast_chain_without_room`
- `an_engine_that_names_the_latest_root_and_awaits_the_old_blocks_outruns_a_fast_chain_without_room`

## Cost

Bug 267 is open again in full. The first run above took the disk to 6.8 times its limit. No format changes.

## Failed tries

None was built. Measuring the pace from named roots too would not help the first engine, which names them only as fast as they come. An engine that awaits nothing still falls behind, which is [bug 310](310-an-engine-that-only-names-roots-never-catches-up.md).

The merged assertion of `a_node_with_a_slow_archive_stays_within_its_limit_although_its_client_awaits_far_blocks` was checked by someone who did not write it. It has the same limit for both cases.

An independent tester reran the case on real processes at `2ac8c42`, and attacked the fix. Both cases caught up. In one the lag fell to 22 blocks within 5 s, but the script counted it as caught up only after 43 s.
