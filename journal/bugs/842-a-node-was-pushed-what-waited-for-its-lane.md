# A node was pushed what waited for its lane

A review of the code found this. A block of 250 kB drew 354 needless shreds once another lane was open.

**Cause.** A status spoke of every place up to the latest slot of any lane, so it reported as lacking what only waited for its own lane's opening.

**Fix.** A status says nothing of a place for which packets wait. The entry is a spelling that `f09f8360` never writes, and reads as "unseen", as before.

**Tests.** `a_node_is_not_pushed_what_waits_for_the_opening_of_its_lane` failed before. `a_node_is_pushed_what_it_turns_out_to_lack_when_its_lane_is_opened` guards against the opposite fault.
Four real nodes of each release, with late openings, completed every block on time and counted no malformed packet.

**Cost.** Two or three bytes of a status for each such place, for up to 64.
