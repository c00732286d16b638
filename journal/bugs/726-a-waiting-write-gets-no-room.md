# 726. Nodes with an archive stalled (partly fixed)

**Seen** twice, and not explained: once in filling in, and once in catching up on a small disk. The explorer then found a node that never filled in.

**Cause** of the explorer's stall. A block's last set needs room for the commits of all loose blocks, which was 152 kB there. With 266 kB of a limit of 580 kB in use, the set was put off.
But the archiver made room only down to half of the limit, and history waits for ever.

**Fix.** The archiver moves segments until the waiting write fits.

**Test.** `segments_move_for_as_long_as_a_bulk_write_is_put_off`, which fails without the fix. The seed's story had changed by then, so it was not run again with the fix alone.

**Cost.** More recent blocks may leave a small disk.

**Open.** Nothing proves that the first stall had this cause, and the second has not been reproduced. It has no test.
