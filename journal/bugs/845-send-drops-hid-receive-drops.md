# Send drops hid receive drops

A review of the code found this. It was not seen in a run.

**Cause.** If both buffers overflowed, only the queue for sending was reported. The limit then counted bytes that were never sent.

**Fix.** The driver reports both, and the socket's counts. The test covers the gauge, and not the driver.

**Test.** `drops_in_sending_do_not_hide_those_in_receiving`.

**Cost.** None.
