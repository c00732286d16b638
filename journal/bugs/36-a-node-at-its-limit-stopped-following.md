# 36: a node at its disk limit stopped following the chain

## How it showed

A node that was at its limit missed one block while its archive was down, or had a backlog. Its root and its tip then stood still until the archive
had freed room, however much of the real disk was free. The guide's steps for adding an archive caused that.

## Cause

The ancestors of a named root waited for room whenever any block *could* move to the archive, whether or not one did. That wait had no end. It was
the fix for a node that is far behind and fills its disk.

## Fix

The wait is bounded (`chain/patience.rs`, D8). Once room has been short for 2 s, the next blocks are fetched without it, two in each slot's time.
Every fetched slot counts against that pace, so an archive that is faster is never overtaken, and the node stays within its limit. The rule does not
ask why there is no room, so it also covers an archive that hangs or is slow. It is off while the disk itself is nearly full. A node that
lacks more than its whole limit, and whose client has named no further root, first waits until no room has been made for 30 s.

## Tests

- `a_node_that_misses_one_block_while_its_archive_is_down_keeps_up_with_the_new_ones`
- `a_node_that_misses_more_than_its_limit_while_its_archive_is_down_keeps_up_too`
- `a_node_that_is_given_an_archive_keeps_up_while_its_old_blocks_move`
- `ancestors_that_wait_in_vain_come_at_twice_the_pace_of_slots_unless_the_disk_itself_is_low`
- `a_node_that_is_far_behind_stays_within_its_limit_while_its_archive_works` guards the earlier fix.

## Cost

Without room, a gap takes about as long to close as it took to open. A node that is far behind now goes over its limit if its archive takes fewer than two
blocks in a slot's time.

## Failed tries

The pace alone failed `a_node_that_is_further_behind_than_its_disk_holds_catches_up_within_its_limit`, in which a new node waits out an outage of its archive
while the chain stands still. Hence the second exception.

Two other rules were not built. Exempting only short gaps would have left a node stuck after a longer one. Going by the archive's fault would have missed a hang and a backlog.

## Review

An independent review found three ways round the fix, and mended them.

- A node that lacked more than its whole limit, with its archive down and one root named, still waited without end, although finality could be waiting for its vote.
  That wait now ends once no room has been made for 30 s, so a slow archive is still never overtaken. It costs the limit in a longer outage. Tests:
  `a_node_that_lacks_more_than_its_limit_connects_the_tip_with_no_archive_and_no_further_root` and
  `a_node_that_is_far_behind_a_halt_stays_within_its_limit_however_long_a_slow_archive_takes`.
- The disk counted as nearly full with less than a tenth free. So with a limit of over nine tenths of the disk the fix never applied, even with 50 GB free. The
  disk must now also have less space than twenty of the largest blocks take. `a_disk_is_low_only_once_it_has_space_for_few_blocks` tests that rule. No test
  covers the way from `statvfs` to the protocol.
- Every repaired block counted against the pace, so rival versions that the client asked for could use all of it. A slot now counts once. Test:
  `a_leader_that_signs_many_versions_cannot_use_up_the_pace_of_ancestors_that_wait_for_room`.

The review took the fix's rules out one at a time. `a_node_that_is_far_behind_stays_within_its_limit_while_its_archive_works` passed with no wait at all, since its
archive took no time. It now also runs with a slower archive, and then fails without the wait. The other two new tests failed as they should.

## The promise that it narrowed

P73 keeps a node within its limit while its archive is up, and P50 has it catch up. If the archive takes blocks more slowly than the chain makes them, both cannot
hold: the node may not delete a rooted block that the archive lacks, so it must either stop following, which is this bug, or go over its limit. And it cannot know
how long a backlog will last, so it must choose after some wait.

An independent review checked that argument. It holds for an archive that takes less than one block in a slot's time. The fix also goes over the limit if the archive
takes between one and two, where a node could keep both promises by catching up more slowly. That part of the narrowing is a choice, and is not shown to be needed.
