# Bug 739: sixteen validators in one process refused most blocks

- **Found by** a run of the `throughput` example.
- **Cause,** as far as it is known: the example awaits every lane's call before it begins the next slot, so after one slow call all come too late. A block that misses its turn is refused only after 2.5 s, which is fifty slots there.
- **Test:** `a_refusal_does_not_hold_up_its_client_for_twenty_slots` (marked) shows that wait among sixteen simulated validators. It does not run the example.
- **Tried:** An earlier prototype that refused at once failed `no_block_is_refused_once_the_links_have_mended`. There was no time for another attempt.

**Closed** by [the control law](../law.md), in `ad204970`. The test is no longer marked.
