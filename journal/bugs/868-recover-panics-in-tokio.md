# Bug 868: an S3 archive panicked inside tokio

- **Found by:** an independent test of the clients.
- **How it showed:** `Node::recover` and `init_archive` panicked in async code.
- **Cause:** The archive called `block_on` inside the caller's runtime.
- **Fix:** There it waits on a thread of its own. The doctor's own workaround is gone.
- **Test:** `a_remote_archive_can_be_called_from_async_code`
- **Cost:** A thread for each such call.
