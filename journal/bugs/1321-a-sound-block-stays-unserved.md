# 1321. A sound block stays unserved (open)

**Seen** on real processes, by an independent test of the clients. An archive's objects were lost, read and put back. Their blocks could be read again, but 40 s later the status still said that no peer sends the block. [Bug 1320](1320-a-maintenance-page-gives-data-loss.md) leaves the same state.

**Cause.** The want of a damaged block waits for a peer's copy. Nothing seems to check the stored copy again, and a read that succeeds does not end the want.

**Fix.** None has been tried yet.

**Test.** `just bugs -k 1321` is expected to fail.
