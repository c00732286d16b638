# 774. An old cut took back a true root

**Seen** on real processes at `f09f8360`, by an independent test of the clients' record. An older cut that was named with `last` had a true root refused, and the node was ready without it.

**Cause.** Each lane judged and took its tip alone, although another lane's tip showed the cut to be old.

**Fix.** `ledger/on_cut.rs` first judges every tip, and then takes the cut as a whole. A cut that is behind the coming root in any lane takes nothing back.

**Tests.** The tests of cuts in `protocol/lanes.rs`, and `just bugs -k 774`.

**Cost.** None is known.
