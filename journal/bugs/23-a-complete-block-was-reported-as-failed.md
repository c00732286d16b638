# 23. A block that every node completed was reported as failed

## How it showed

A leader was paused for 3 s just after it had signed its last set. `Publish` failed as too late, the block became every node's tip, and
`kestrel publish` put the same bytes in a second block.

## Cause

The deadline gave up any block whose first wave was not over, although a fully signed block is stored and then fetched by the peers. The
command took a status code as proof that no block existed.

## Fix

A block whose last set is signed is not given up for being late. The rest of its first wave is sent at once, so `sent` stays true, and the
call returns the block once it is stored.

A failure before the node has taken `finish` carries the metadata `kestrel-no-block`. The command tries again only after those. After any
other failure, a broken connection included, it stops and names the slot to look in.

A block that was sent and that the leader's own disk did not take must still fail, since success means that it is on that disk. That error
is now always `NotStored`, which says that peers may have the block.

## Tests

`a_block_that_every_node_completes_is_not_reported_as_failed`, and
`the_command_publishes_again_only_after_a_failure_that_has_made_no_block`.

## Cost

At the deadline a leader may send one batch of sets, about 1 MB of data by default, without pacing. The command no longer tries again after
some failures that did make no block. `Publish` has new metadata.

## Failed tries

None.

## Review

An independent review read the paths by which a block fails, under both schedules, and found none that has `kestrel-no-block` although
that call's block can complete. Two sentences of the .proto said too much, and were made exact. A block whose last set an outside signer
has signed, but which the first wave has not taken, is still given up, and nobody gets that set. And the metadata speaks only of its own
call: a second call in a slot is refused with it, although the first may have made a block. The assertion that the test gained only adds to it.
