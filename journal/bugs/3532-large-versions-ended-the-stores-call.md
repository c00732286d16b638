# Bug 3532: versions of a slot that add up to over 33 MiB could not be served

- **Found by** an independent test of the clients.
- **Seen:** A store had five versions of 8 MB. Each answer ended `ServeBlocks` with `OUT_OF_RANGE`, and the peer got none of them.
- **Cause:** All blocks of a slot had to be in one message, and any further answer was dropped.
- **Fix:** The node joins the answers for one slot, up to 64 blocks. The Rust client sends each block in a message of its own, and the .proto tells others to.
- **Tests:** `a_store_serves_a_slot_whose_versions_do_not_fit_one_message`, and `just bugs -k 3532`. The script now sends one version in each message and fetches the last, which `c58a1831` cannot serve either.
- **What is left:** A client that puts over 33 MiB in one message is still refused. No limit would do for every number of versions.
