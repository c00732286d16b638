# Bug 3361: a twin stopped a booking validator for good

- **Found by** an independent test of signing, time and membership.
- **Seen:** A new host heard its old one before it had the epoch that had turned its bookings on. It signed nothing until a restart.
- **Cause:** The validator file's epoch stood in for the unknown one, and the stop lasted for the whole process.
- **Fix:** A twin of the same term bars signing until an epoch with bookings runs. It is reported only while the running epoch is known. Waiting for a known epoch would not have been enough: under consensus an old root, and on the clock a wrong time, make a past epoch seem to run. A signature of the node's key that it has not made still stops it for good.
- **Tests:** `a_twin_that_was_heard_before_the_epoch_came_stops_a_node_only_if_that_epoch_does_not_book`, which fails without the fix.
