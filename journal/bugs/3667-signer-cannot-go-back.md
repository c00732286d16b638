# Bug 3667: the signer of release 0.3.0 refuses the records that a later one has written

- **Found by** an independent test of the keepers' recovery, on real processes.
- **Seen:** A signer that goes back calls its records a copy, and does not start.
- **Cause:** The first line now ends with a checksum, which 0.3.0 takes for part of the stamp.
- **Fix:** That release refuses any further word or line, but trims each line. So the checksum is now written in spaces and tabs at the end of the last. It has 32 bits, and 32 more are a digest of the whole stamp, whose third part 0.3.0 would refuse too.
  Signers of both releases can now share a key. Records of 0.3.0 and 0.4.0 open as before.
- **Not chosen:** A file beside the record needs another sync, and an extended attribute cannot be written together with a record in place. A false `term` line would be carried into later records by 0.3.0.
- **Cost:** A record is up to 66 bytes longer, with as many syncs. One that 0.4.0 wrote last still needs the edit, or one start of a later signer.
- **Tests:** `a_record_has_no_word_or_line_that_release_0_3_0_would_refuse`, `the_records_of_releases_0_3_0_and_0_4_0_open_and_take_a_longer_line_in_place`, and `just bugs -k 3667`.
