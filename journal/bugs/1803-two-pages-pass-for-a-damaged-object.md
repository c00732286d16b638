# Bug 1803: two web pages pass for a damaged object

- **Found by** an independent test of the fix of bug 1502, on real processes and a stand-in for S3.
- **Seen:** The endpoint answered a tenth of the calls with a web page. `kestrel inspect --verify` called sound objects or blocks damaged in 2 runs of 15 if the page had the status 200, and in 7 of 15 if it had 404.
  `kestrel recover` and `kestrel archive adopt` lost nothing in the same test, though most of their runs failed. A recovery without the index did call a segment lost if every read of its object got the 404. The next found it again.
- **Cause:** `Remote::get_into` takes any body for the object's, and `if_found` takes a proxy's 404 for an absent object. The second read, after a check of the archive's identity, only lowers the odds.
- **Fix:** Every read asks for a range, and only the status 206 is taken for an object's bytes. A 404 counts only with S3's error code in its body.
- **Two flaws of the first version:** A server may answer 200 if the range has the whole object, and nothing in the headers tells that from a page. Such a read is now repeated as two ranges, the first byte and the rest.
  And after any failed read, the length of a page that answered `HEAD` passed for the object's. The length now comes from a read of the first byte.
- **Cost:** With such a server, a whole object takes three requests. One that has been cut to a single byte or none may give an error, and not count as damaged.
- **Test:** The three tests in `archive/src/lib.rs` that name this bug, and `just bugs -k 1803`. `just history-s3` passes too.
