# 980. A long recording of messages or repair answers passed the flood filter

## How it showed

The fixer of [bug 736](736-a-recorded-flood-passed-the-filter.md) found it by reading. It was not shown on real processes.

## Cause

The filter knew a recorded message or answer only by having seen it among the latest 262,144 datagrams. A longer recording outlasts any such table.

## Fix

The filter dates each datagram (`link/src/wire/age.rs`): a shred, a status or a relay map by its slot, a question or a reply by its nonce, and a repair answer by whether the node has asked for its slot within 5 s.
Old ones rank as a stranger's. Evidence and answers that nobody asked for have no date, and may fill a quarter of the queue. Only recent datagrams enter the table, which thus has to span seconds and not the whole recording.

## Tests

`recorded_answers_that_all_differ_leave_room_for_those_that_were_asked_for` and `recorded_messages_that_all_differ_leave_room_for_new_ones` both failed with the dates ignored.

## Cost

Each request that a node sends is parsed once more, and takes a lock. A flood of old answers competes with evidence, which the polls then fetch.
A node that is sent over about 50,000 datagrams a second has more recent ones than the table holds, so a part of a flood that replays all of those passes.
