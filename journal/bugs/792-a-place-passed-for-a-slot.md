# Bug 792: a place passed for a slot

- **Found by** an independent test of the clients.
- **Seen:** With lanes, `GetBlock` and `Fetch` took an id with its place as the slot. `publish --slot` asked for a lane unless the slot was among the node's next 16.
- **Cause:** The server made room for the Rust client's `id.into()`, and the command looked only at the status.
- **Fix:** The Rust client leaves such a slot out, and the server is strict. The command asks each lane for its leader.
- **Test:** `tests/bugs/clients/lanes_slot_arguments.py`
