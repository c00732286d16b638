# Bug 701: a slow clock gave a false floor

- **Found by** a reading of the documented limits, and then shown on real processes.
- **Seen:** After `allow-signing --now`, a transport signed a slot again.
- **Cause:** The floor came from the node's clock alone, and a launch note outlived a snapshot.
- **Fix:** `--now` takes the peers' time if that is later, and fails unless it hears a third of their stake. A note gives a floor only in the boot that wrote it.
- **Cost:** `--now` fails at a node that hears under a third of the others' stake. `kestrel init` gives no floor once the machine has restarted.
- **Test:** `the_floor_of_now_goes_by_the_peers_if_the_nodes_clock_is_behind_and_needs_them`
