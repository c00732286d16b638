# Bug 1780: an archived fetch takes a request for each set

- **Found by** an independent test of the fix of [bug 1621](1621-fetches-use-up-the-memory.md), on real processes. `7af1a356` does not have it.
- **How it shows:** S3 answers each request after 50 ms. `FetchBlock` of an archived block of 8 MB takes 3.8 s, 71 requests and 16 MB, where it took 0.5 s, 9 requests and 8 MB.
  Sixteen such calls at once all miss a deadline of 10 s, where they took 2 s.
- **Cause:** `BlockReader::into_headers` reads one set at a time, and the bytes are then read again.
- **Fix:** A block is read once, as before, while such calls hold under 64 MiB. Beyond that the headers are read in runs.
- **Test:** `clients/archived_fetch_takes_a_request_for_each_set.py`: 0.5 s, 9 requests and 8 MB again.
- **Cost:** Those 64 MiB.
