# 43. A mistyped start held up every root

## How it showed

After `StartFrom` with a block that does not exist, a right `SetRoot` answered `rooted: false`, and no event followed, through a restart too.

## Cause

While a start was awaited, later roots were neither traced nor rooted, and nothing but another start could replace it.

## Fix

Later roots are traced back to the start's slot. If a root's ancestors pass the start by, the hashes prove that the start is not final:
it is refused, and that root becomes the start. No timer is involved, so a true start that is slow to come is never replaced. A root that
is not after the awaited start gets an error that names the start, and says what to do.

## Tests

`a_right_root_takes_the_place_of_a_mistyped_start` and `a_true_start_that_is_slow_to_come_gives_way_to_no_later_root`.

## Cost

A joiner asks for the headers of later roots a little sooner.

## Failed tries

None.

## Review

An independent review read the tracing towards the start for a way to displace a true start: by a made-up root, a replaced start, what was traced earlier,
a chain longer than the trail's window, and a start that is set aside. It found none, and added no test.
