# 277. A test of narrow routes failed by chance

## How it showed

The independent checks of the promises at `8100249` and `0a78825` saw the audit's `test_a_narrow_route_…[narrow_the_link]` fail in 2 of 4 runs on a loaded machine. Every block arrived, but the leader counted no refusal.

## Cause

The test was wrong. A batch leaves without the flag that forbids fragments, so the router splits it and says nothing. The leader's host learned the route's MTU only if its node happened to send a large lone datagram there.

## Fix

The test has that host send one. No assertion or limit changed. The second checker wrote the change, and a developer checked it.

## Tests

That test, in both its forms.

## Cost

None.

## Failed tries

None.
