# Bug 2031: behind a tunnel, a little loss ended delivery

- **Found by** running a validator at WireGuard's MTU of 1,420, with 2% loss.
- **Cause:** A whole shred did not fit, so it went as IP fragments. Each lost fragment left the other in the receiver's kernel for 30 s, until that memory was full and all fragments were dropped.
- **Fix:** Nothing is fragmented. Each [path has a size](../path-sizes.md), and a shred that does not fit goes as two halves.
- **Tests:** `field/tunnel_with_loss_ends_delivery.py` gave 36 of 52 blocks on time under `cc66ecaa`, and gives 52. See also `blocks_are_on_time_under_loss_at_any_mix_of_interfaces`.
