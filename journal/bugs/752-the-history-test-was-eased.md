# Bug 752: the history test was eased after it failed (open)

- **Found by:** a review of the tests and their history.
- **How it shows:** `d9d7b9a8` gave `tests/history/soak.py` a smaller `max_block_bytes`, and a second way to show that blocks moved.
- **Cause:** The test was changed, and the product was not. It no longer meets [bug 743](743-a-small-limit-was-not-kept.md).
- **Fix:** None was tried on this test. The page of 743 has the work on the product.
- **Test:** None of its own. Bug 743 has a marked one.
