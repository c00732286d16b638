# 61: Shreds of slots that never come slowed every later opening

## How it showed

One member filled the room for unopened slots with 31,000 shreds of far slots. From then on each `open_slot` took 3 to 10 ms in place of 20 µs.

## Cause

Each opening, each new epoch and each sweep asked of every waiting packet whether its slot had come.

## Fix

The packets are kept in the order of their slots. An opening looks only at the slots within 16 of it, a sweep at those up to 16 above the root, and a new epoch
at those up to 16 above the latest opening or root. No other slot can have come.

## Tests

`costly_datagrams::shreds_of_slots_that_never_come_do_not_slow_every_later_opening`. It compared times, and allowed twenty times the usual. It now counts the slots
that are checked (`UnopenedSlotChecks`), and allows none for the junk.

## Cost

Two ordered maps in place of a queue: about 100 bytes more for each waiting packet, and a few lookups when it comes and goes.

## Failed tries

None.

## Review

An independent review found that the same junk still slowed every block that was fetched by its id, for good: each time an id covered new sets, all 31,248 waiting packets
were searched for their shreds. Only the packets of those sets' slots are searched now. `shreds_of_slots_that_never_come_do_not_slow_every_later_root` failed before that.

It checked the changed test, which fails if an opening looks at all slots. By reading, no slot outside the three ranges can come.
