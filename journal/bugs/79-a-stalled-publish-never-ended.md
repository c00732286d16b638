# 79. A `Publish` whose client stalled never ended

## How it showed

A client sent half a block and then nothing. The block failed, and the call stayed open.

## Cause

The service waited only for the client's next message.

## Fix

It also waits for `Publisher::failed`, which is new.

## Tests

`a_publish_whose_client_stalls_ends_when_its_block_fails`.

## Cost

None.

## Failed tries

None.

## Review

An independent review read the races between `finish` and a failure, and found nothing. No existing test was changed.
