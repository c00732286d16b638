# 281. A restarted relay relays replayed shreds again (open)

## How it showed

An independent tester of the promises found it on real processes at `591456a`. A stranger recorded a live slot's datagrams to a relay, and sent them again after the relay had restarted.
The relay sent its 624 to 780 datagrams to its children again. That happened in 3 turns of 3 on an empty disk, and on a kept one if the block was unfinished. It did not if the disk held the whole block.
That breaks R2 and P107. It costs bandwidth, and gives no wrong answer.

## Cause

What has been relayed is known only in memory, and a shred's tag has nothing of the receiving process. So a new process cannot tell a recorded shred from one that its parent has just sent.

## Fix

None. The harm is bounded: each process relays a shred once, only to its own children, and only while the slot is live. The documents now say so.

## Tests

- `a_relay_that_has_restarted_does_not_relay_recorded_shreds_again` is expected to fail.
- `relays_that_restart_as_a_slot_begins_still_pass_on_its_block` holds, and fails with the try below.

## Cost

None.

## Failed tries

On the clock, a node relayed nothing for a slot that had begun before its process did. The first test then held, but blocks came late.
Of 30 nodes in virtual time, with a fanout of 8 and 15% loss, some restarted on their disks just before a block of 200 kB was published.

| restarted | the last node had it after | with the try | repaired, with the try |
| --- | --- | --- | --- |
| 3 | 70 ms | 70 ms | 0 |
| 10 | 107 ms | 196 ms | 0 |
| 20 | 118 ms | 1,595 ms | 14 |
| 29 | 114 ms | 1,893 ms | 29 |

Without it no node needed repair. It also does nothing if slots follow consensus, since the client opens the slot again.

Two other ways were not built. A note on disk would put a sync before the relaying of a slot, and an empty disk has none. A tag that names the process changes the wire,
and a restarted node would take no shreds until each parent had learned of it.
