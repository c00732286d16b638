# The store, and not the protocol, budgets the disk

## The problem

The protocol was told the disk's room four times a second, and each way of fetching a block had its own rule for that: shares for blocks that do not connect, a patience, a pace of two blocks a slot.
That caused 28 bugs. [267](bugs/267-awaited-blocks-that-connect-take-a-disk-over-its-limit.md) and 310 pulled against each other, and eight tries had failed.

## The design

Most of those rules existed because only a rooted block could leave the disk. Now any sealed segment can, so nothing needs to keep the disk from filling with blocks that do not connect.
What is left is one decision, made where the bytes are known: the store takes a *bulk* set or puts it off. Sets that are put off wait in a bounded queue, and repair stops asking while that is half full.
`DiskRoom`, `Crowding`, `Patience`, `UseReserve`, `Reason::Lost`, filling in unasked and `PublishError::DiskCrowded` are gone.

Two other ways were rejected on paper. Dropping a refused set fetches the same sets again and again. Holding it in the write thread reorders it against drops and roots.

## What failed

| first version | what showed | now |
| --- | --- | --- |
| A failing archive let catching up pass the limit after 2 s. | A short outage would let in a whole history. This was seen in the tests' text, and not run. | 30 s, unless live blocks have broken the limit already. Filling in never passes it. |
| Then an awaited block waited too. | 29.6 s, where a test allows 4. | It waits for a slow archive, but not for one that fails. |
| Sealed segments counted at their nominal size until they were measured. | They had 180 kB and not 125. With the witnesses of waiting sets, the segments took 3.0 MB with a limit of 2. | A seal reports its size, and bulk writes leave up to 1 MiB for witnesses. |
| Whatever the archiver freed on a full disk went to the next block. | The last segment grew to 2.4 MB and could not be sealed, or its checkpoint not be written, so nothing more ever moved. | Sets are refused while a seal or a checkpoint waits for space. |
| That refusal came at once. | 4 of 110 seeds of the explorer had a fault on a sound disk. | It comes after four segments' worth: none of 290 had. |

Bug 315 came from trying the latest report first, for a whole second. Reports now go in order, eight at once, and a turn ends when the peers have refused.

## What it costs

- While the archive is down, nothing bounds live blocks that do not connect, just as on a node without a limit. Those that the root does not prune in time reach the archive, and stay there.
- A node that gets every block by repair cannot outrun a chain that is faster than a working archive. It used to break its limit instead.
- After 30 s without an archive a node catches up at full speed, and not at two blocks a slot, until its disk is nearly full.

## Tests

The protocol's tests now use `ModelLimit`, which runs the store's own rules. Where a test's archive was down, the model is told that it fails. These changed what they assert:

| was | is |
| --- | --- |
| `ancestors_that_wait_in_vain_come_at_twice_the_pace_of_slots_...` | `ancestors_that_wait_in_vain_pass_the_limit_...` |
| `a_node_that_is_over_its_limit_and_can_free_nothing_fetches_...` | `a_node_whose_limit_is_less_than_a_block_fetches_...` |
| `awaited_ancestors_of_a_named_root_take_no_more_than_their_share_...` | `awaited_ancestors_of_a_named_root_stay_within_the_limit` |
| `fetching_a_long_chain_leaves_the_room_that_it_takes_to_catch_up` | the same name; it checks the limit and not the share |
| `new_blocks_may_take_half_of_a_disk_that_is_over_its_limit_...` | `new_blocks_are_stored_on_a_disk_that_is_over_its_limit_...` |
| `a_leader_whose_disk_is_crowded_builds_only_on_connected_parents` | `a_leader_whose_disk_is_crowded_builds_on_any_parent` |
| `a_node_syncs_blocks_larger_than_its_epochs_allow_...` | the same name; the archive takes 1 MB/s where the room was fixed, and the limit is checked too |
| explorer: `blocks_that_never_connect_take_at_most_half_...` | `blocks_that_never_connect_leave_the_disk_once_the_archive_is_back` |
| explorer: `a_joiner_frees_such_a_disk_unasked_...` | the same name; it no longer expects the chain to be filled in |
| explorer: `lost_blocks_that_nobody_has_do_not_hold_up_...` | the same name; a block may be mended before its first read |
| audit: `test_blocks_that_do_not_connect_take_at_most_half_of_the_limit` | `..._stay_within_the_limit` |

Six went with the rule that they tested: the four `loose_blocks_...` tests of `joining.rs`, `a_set_that_the_disk_has_no_room_for_does_not_collect_the_rest_of_its_wave`, and `a_turn_ends_although_the_room_comes_and_goes`.
The explorer's seed of bug 321 no longer tells its old story. `catching_up_stays_within_the_limit_in_whichever_order_the_blocks_come` covers its kind.

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

The limit never refuses a live write. It may put off a *bulk* write, which is a set that was fetched long after its slot ([D8](../docs/node-rules.md#forks-and-durability)). A bulk write gets room in these cases:

- It leaves a quarter of the headroom free, and room for witnesses. While the archive fails, it leaves at least four of the largest blocks, up to a quarter of the limit.
- No move could make room, since the folder holds only its last segment and any files that stay for damaged blocks. Such files can thus take it over a small limit.
- Live writes keep the folder over its limit, or the disk is nearly full. Bulk writes then get half of the space that moves free.
- It is needed to catch up, nothing has moved for 30 s, and the disk is not nearly full. The wait is 2 s if the archive fails and the folder is over its limit already.

A witness is bulk too if its set is, or if the disk has refused it before. It may take half of the room for witnesses, and does not wait for an archive that fails, or at a stop.
