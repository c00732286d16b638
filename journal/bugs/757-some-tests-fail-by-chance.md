# Bug 757: some tests fail by chance (partly fixed)

- **Found by:** a review of the documents, the journal and the tests, and then by [a search for races](../a-search-for-races.md).
- **Fixed:** Eight tests of real nodes, which that page lists, and [bug 1361](1361-a-pruned-fork-was-called-damaged.md) in the product.
- **Still open:** `smaller_than_the_chain[clock]` failed in three runs of three at a load of over 100 on 23 cores, where its node catches up too slowly ([bug 725](725-a-busy-node-hardly-caught-up.md)).
  With priority over that load it needed 8 s of its 60. `a_kept_devnet` and the benchmark's test of lanes have also failed on a saturated machine.
  With other seeds, `the_rate_rises_within_a_second` failed 2 runs of 21, and `the_capacity_is_called_measured` 1 of 16. CI's seeds for those are fixed.
- **Cause:** They depend on the free processor time, or on the seed. See also the races in [the audit](../races-in-the-audit.md) and in [the Rust tests](../races-in-the-rust-tests.md).
- **Cost:** None.
- **Test:** Those tests, which are not marked.
