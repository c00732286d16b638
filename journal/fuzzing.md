# What fuzzing and reading found

[The last section](#the-targets) describes the targets.

## The runs

| target | runs |
| --- | --- |
| `datagram` | 17,719,162 |
| `message` | 138,101,481 |
| `proof` | 9,348,254 |
| `config` | 4,965,202 |
| `scenario` | 5,214,719 |
| `store` | 216,815 |
| `protocol` | 311,026, and 129,050 longer ones after the last fix |

Each ran for 10 minutes on one core of a busy machine; `protocol` on three, both before and after the
last of the fixes below. **The fuzzer found no bug in the node.** Its two failures were the targets' own: a
file system in memory that made directories without parents, and a check that forbade the several
ticks that follow a long pause. `protocol` is slow, so its search is shallow: it missed the last bug
below, which it can express. No target covers the gRPC service, or the keys of a node's own config
file, which `serde` alone reads. The bounds on memory are checked by the tests below, not by a target.

All seven ran again at `797509d`. Six found nothing in 10 minutes. `config` stopped on a node that looped for ever, since a
`genesis_unix_ms` centuries away overflowed the slot clock. That is now refused, and the input is in the corpus.

The figures above are for wire version 1. With version 2, the peers of `protocol` also sign any relay map, send bare shreds
that are garbled, renumbered or of another version, and send any acknowledgement, report or ancestor wave. `protocol` then had
46,857 runs, and `datagram`, `message` and `config` 3 minutes each. That found one bug: a leader that fetched its own block again
sent acknowledgements to itself. The node under test never *sends* a bare shred, because its sets are too small for that.
`cargo test -p kestrel-fuzz` also checks that the corpus still reaches each kind of packet and each step of vetting.

To see that its checks can fail, the node was broken in five ways: it relayed a shred twice, stored a
set outside the rule, adopted a proof unchecked, signed before recording the slot, and published a
slot twice. The fuzzer's corpus caught each, and the inputs that did are among those kept.

## What reading found

Reading the protocol as an attacker found these. Each has a test in `crates/protocol/tests/protocol`
that failed before its fix (the one for false tips, only under some draws of peers); [the journal](hostile-peers.md) has the reasoning, and
[threat-model.md](../docs/threat-model.md) what remains.

| an attacker could | test |
| --- | --- |
| send a relay's rebuilt shreds down the wrong trees, with false shreds taken on trust | `false_shreds_under_another_relay_map_do_not_divert_the_rebuilt_ones` |
| keep an unfinished block in memory for hours | `a_trickle_of_shreds_does_not_keep_an_unfinished_block_in_memory` |
| pile up unfinished versions on disk | `unfinished_versions_offered_as_tips_do_not_pile_up` |
| starve a node that is catching up, in three ways | `…_hold_up_catching_up` |
| keep a node of a small cluster from being ready | `one_quick_liar_cannot_keep_a_node_from_being_ready` |
| take all that a node serves | `askers_that_never_burst_cannot_take_all_that_is_served` |
| fill its queue of queries | `late_shreds_to_compare_leave_room_for_requests` |
| have relay maps sent outside the common budget | `asking_for_a_relay_map_again_and_again_gets_few_answers` |
| use up a leader's probes by replaying old ones | `replayed_probes_do_not_get_a_node_taken_for_dead` |
| stop a relay's work with a made-up relay map, in two ways | `shreds_under_a_made_up_relay_map_…` |
| (no attacker, only a stalled disk) have the store asked to prune a rooted block, which it refuses | `a_rooted_block_that_is_mended_on_a_stalled_disk_is_not_pruned` |

Further reading, and other seeds, found these.

| what was wrong | test |
| --- | --- |
| A late epoch could change who had led rooted slots. | `an_epoch_cannot_change_who_led` |
| An epoch whose write failed could not follow a later one. | `an_epoch_whose_write_failed` |
| A block found damaged just as it was pruned was asked for for ever. | `damage_that_is_reported_just_after` |
| A prune that took the sets of an unfinished version was reported as a disk fault. | `loses_its_shared_sets_to_a_prune` |
| A restarted leader could reuse a relay map's number, in two more ways. | `no_two_relay_maps_share_an_id` |
| When every node was a little short of a set, only the leader could help. | `all_a_little_short` |
| A rare block's holder was forgotten whenever it was busy, and imaginary sets used up the pace. | `the_one_peer_that_has_a_block` and `imaginary_tips`, on one seed in six |

## At `a297ef3`

Each target ran for ten minutes on a busy machine, built with the stable toolchain. None failed.

| target | runs | target | runs |
| --- | --- | --- | --- |
| `config` | 7,358,446 | `proof` | 69,971,690 |
| `datagram` | 6,957,624 | `protocol` | 7,283 |
| `following` | 32,389 | `scenario` | 11,429,083 |
| `message` | 11,376,348 | `store` | 74,768 |

At `0a78825` each of the eight targets ran for ten minutes on a stable toolchain, and none failed. On that busy machine `protocol` made only 5,354 runs, and `following` 21,292.

At `2ac8c42` and again at `dce9fa4`, each target ran for ten minutes. All passed but `protocol` in the second run, which found [bug 320](bugs/320-a-shred-was-sent-twice-under-map-2.md).

## The targets

| target | input | asserts, besides that nothing panics |
| --- | --- | --- |
| `datagram`, `message`, `proof` | what anyone can send | Each has one encoding, a relay map gives sound trees, and no false proof verifies. |
| `config`, `scenario` | validator files, epochs and scenarios | A file that is accepted can be used. |
| `stored` | a witness, or a block from a client's store | It reads back as it is written. |
| `store`, `migration` | harms to a present or an old data folder | No wrong block or root comes out. |
| `protocol`, `stripes` | up to 100 steps by hostile peers, the client, the disk and the clock | The requirements on integrity, signing, relaying and pruning hold. |
| `bookings` | requests and answers of hostile peers, restarts, and a failing file | No slot is booked for two references, or signed unbooked. |
| `following` | what hostile upstreams and followers send | The feed policy holds. |

`protocol` plays each input with and without one-hop blocks, and `stripes` with one lane and with two. Both are slow, so their search is shallow.
