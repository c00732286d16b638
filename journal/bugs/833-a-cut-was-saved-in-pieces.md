# 833. A cut was saved in pieces

**Seen** on real processes at `f09f8360`, by an independent test of the store. After one failed sync and a kill, the root was a cut that nobody had named.

**Cause.** Any failed root shortened the next one, which helps only on a full disk.

**Fix.** `WriteFailed` says whether the disk was full, and only that shortens a root.

**Tests.** `a_cut_whose_write_has_failed_on_a_disk_with_room_is_written_again_as_a_whole`, and `just bugs -k 833`.

**Cost.** None is known.
