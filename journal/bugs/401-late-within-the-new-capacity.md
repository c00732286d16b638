# Bug 401: a stream within the capacity of shrunken links is late (open)

- **Found by** a test of the simulator.
- **Test:** `no_node_says_that_it_is_overloaded_by_blocks_within_the_capacity` (marked).
- **Cause:** Not traced. The stream takes about 90% of what the links carry, and repair always gets a tenth, so nothing is left for what fell behind while the nodes measured.
- **Tried:** Nothing, for want of time.
