# Features, and an epoch that changes the slot time

## The problem

A chain halves its slots as its links improve, and a later release adds to the wire. Either took a pause, or a second cluster.

## Features

An epoch's `features` is stored, hashed and sent only if it is not empty, so every older epoch keeps its bytes and digests, and no folder is migrated.
A node learns a peer's features from any `Alive`. Since pairing needs no probe, it also asks up to 64 members a second that it has heard and that have not said.

`tests/later-release/run` makes the second build from a copy of the tree, by four edits. A patch file would rot with every change near it, and a `cfg` would put a test in the product.
It builds without optimization in about four minutes of processor time, and runs in about one minute.

## The slot time

| option | verdict |
| --- | --- |
| Later epochs inherit the change. | A joiner would need the epoch that made it, which nodes forget after 64 more. |
| Only `slot_ms`, with the start worked out from the epoch before. | The same, and epochs come in any order. |
| **Each epoch from the change on has `slot_ms` and its start.** | Chosen. One that does not start where its neighbour ends is refused, with the right value. |
| Keep `SlotClock` a straight line, that of the running epoch. | It stays `Copy`, but a client that asks when a slot after the change starts gets a wrong answer. |

Between two known epochs, the slots share the time equally. Carrying the earlier pace forward and clamping it, which I considered first, would give many slots one start, and all of them would be live at once.

An epoch that comes late moves the running slot, as a step of the clock does. So reports of missing slots go on from the true slot, and a step forward raises the signing floor, which may have been read off the old clock.
The guard and the keeper used to keep a copy of the clock at the start. They now keep only its wall offset. Relay duty goes by the slot time of the block's epoch, since all nodes must compute it alike.

In virtual time, five nodes at 5% loss with one lane or three have every block within 400 ms across 400 ms, 200 ms and 3 s. Three real nodes halve their slots, and one restarts afterwards.

## What is left

- Scenarios and the explorer cannot change the slot time, so it has not been tried at scale, nor with bookings.
- A node that lacks an epoch with longer slots reports slots missing before they have begun, and a floor read off its clock is too high.
- The number of shards, and the doctor's estimate for the disk, go by the validator file's slot time.
