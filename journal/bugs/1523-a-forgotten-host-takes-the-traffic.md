# Bug 1523: a forgotten host took the traffic

- **Found by** an independent test of the fixes of signing, on real processes.
- **Seen:** An epoch had moved a validator to another host. The former host, which lacked that epoch, ran again. The validator then got no votes, and stopped signing.
- **Cause:** The fix of [bug 1282](1282-a-mover-without-the-epoch-stays-deaf.md) had the former host announce itself.
- **Fix:** That fix is undone, since this harms a healthy validator.
- **Test:** `a_forgotten_host_that_lacks_the_epoch_of_a_move_does_not_disturb_the_validator`, and `just bugs -k 1523`.
- **Cost:** Bug 1282 was open again, until the members were made to look for the mover.
