# Bug 1803: two web pages pass for a damaged object (open)

- **Found by** an independent test of the fix of bug 1502, on real processes and a stand-in for S3.
- **Seen:** The endpoint answered a tenth of the calls with a web page. `kestrel inspect --verify` called sound objects or blocks damaged in 2 runs of 15 if the page had the status 200, and in 7 of 15 if it had 404.
  `kestrel recover` and `kestrel archive adopt` lost nothing in the same test, though most of their runs failed. A recovery without the index did call a segment lost if every read of its object got the 404. The next found it again.
- **Cause:** `Remote::get_into` takes any body for the object's, and `if_found` takes a proxy's 404 for an absent object. The second read, after a check of the archive's identity, only lowers the odds.
- **Fix:** None yet.
- **Test:** `just bugs -k 1803` is expected to fail.
