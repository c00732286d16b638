# Bug 953: a copy of a running node lost folded records

- **Found by:** an independent test of the operator's tools.
- **How it showed:** About half of the copies that `tar` made of a running node lacked up to three blocks that were final before it began.
- **Cause:** `tar` fixes a file's length when it opens it. The node then folded the latest frames into one beyond that length, and made holes of their records before `tar` read them.
- **Fix:** A frame is folded only into one that ends within the least length that its file has had since. Making the holes later was rejected, since a slower copy would still lose. The first try left the frames of large epochs unfolded, so the segment now runs ahead after one.
- **Test:** `a_copy_that_takes_a_segments_length_first_and_its_bytes_later_lacks_nothing_from_before`, and `tools/live_tar_loses_folded_records.py`.
- **Cost:** Folds come sooner if the reserve is small. A tiny block takes 7.4 kB.
