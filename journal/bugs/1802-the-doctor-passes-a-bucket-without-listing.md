# Bug 1802: the doctor passes a bucket that forbids listing

- **Found by** an independent test of the fix of bug 1566, on real processes and a stand-in for S3.
- **Seen:** The bucket refused listings with 403. `kestrel doctor` passed, and `kestrel recover` then failed. The guide lists `s3:ListBucket` among what a node needs.
- **Cause:** The doctor writes and reads objects, but never lists them.
- **Fix:** The doctor also asks for a listing under the name of each trial object. That is empty, however long the history is.
- **Cost:** Two more requests.
- **Test:** `just bugs -k 1802`, which was expected to fail before.
