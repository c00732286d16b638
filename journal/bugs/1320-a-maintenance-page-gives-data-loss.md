# 1320. A maintenance page gives `DATA_LOSS` (open)

**Seen** on real processes, by an independent test of the clients. While S3's endpoint answered every request with a short page and the status 200, 19 of 19 sound blocks gave `DATA_LOSS`, and were logged as damaged. With the status 503 they gave `UNAVAILABLE`. If the page came during the last reads of `kestrel recover`, that called sound segments lost, and succeeded with an earlier root. A second recovery found them.

**Cause.** After a ranged read fails, `Remote::get` asks for the object's size, gets the page's, and returns no bytes. `Visit::read` checks the archive's identity only for an absent object, and not for one that is short or has other bytes.

**Fix.** None has been tried yet.

**Test.** `just bugs -k 1320` is expected to fail.
