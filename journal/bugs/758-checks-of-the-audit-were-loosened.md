# Bug 758: four checks of the audit were made looser (open)

- **Found by:** a review of the documents, the journal and the tests.
- **How it shows:** `do_not_connect` sends no burst, after reaching 2.19 MB of 2. `at_every_height` warms up longer, after 7.1 MB of 7, and waits until its figure is low enough. `smaller_than_the_chain` allows 60 s for each block of its set-up. `partners_push_only` tries blocks until one passes.
- **Cause:** The checks were changed when they failed. See [the races in the audit](../races-in-the-audit.md).
- **Fix:** None was tried.
- **Test:** None has their earlier form.
