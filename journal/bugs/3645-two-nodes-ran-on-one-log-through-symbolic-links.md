# 3645. Two nodes ran on one log through symbolic links

**Found** by an independent test of the fix of 3561. A folder was cloned with `cp -as`, and each node overwrote the other's final blocks. `c58a1831` has it too.

**Cause.** The check for a second name followed the link, and saw one name.

**Fix.** A file is first opened without following links, so it knows whether it was reached through one. A `head` or last segment that was is refused like one with two hard links.

**Tests.** `a_folder_whose_log_is_a_symbolic_link_is_not_opened`, and `cases/tools/3645_…`.
