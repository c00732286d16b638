# Bug 3534: the Rust client was refused beyond 256 fetches

- **Found by** an independent test of the clients.
- **Seen:** Of 400 calls of `fetch_block`, 144 failed with `RESOURCE_EXHAUSTED`, and so did a message that was sent meanwhile. The guide says to fetch up to 1,024 at once.
- **Cause:** A node takes 256 waiting calls on one connection. The client counted only its messages against that.
- **Fix:** Fetches take turns too, 1,024 at once, and go on the further connections that messages use (`api/src/client/turns.rs`).
- **Tests:** `a_client_may_have_more_fetches_open_than_one_connection_takes`, and `just bugs -k 3534`.
- **Cost:** Up to five more connections while that many fetches are open.
- **What is left:** `await_block` is still refused beyond 256, as the .proto says, and that many can fill the client's own connection.
