# 64: A leader could make a map or a datagram very costly

## How it showed

A relay map with one member of next to no stake took thirty times as long to lay out as the default one. And one datagram, the map of an ancestor wave,
cost a head 2,049 signature checks.

## Cause

The caps on duty were raised a sixteenth at a time, with a pass over all members for each of some hundreds of steps. For the checks, the leader signs another
header for each shred, and lets them all wait for the map.

## Fix

The raise is found by bisection among the same steps, so the trees are the same.

An ancestor wave carries one block. So a node that only relays it checks one header for each set number of the wave, whatever slots the headers name and whoever
sends them, and remembers it while the wave's slot is live. The map now costs the head 9 checks: its own, and one for each of the 8 sets. A hostile head cannot
get there first with another version, since a header is checked only if it comes from the node's parent, and in an honest wave only heads have duty.

## Tests

`costly_datagrams::no_relay_map_costs_many_times_more_to_lay_out_than_the_default_one`. It compared times. It now compares the bytes that are allocated, which count the
passes, with the same factor of ten.

`costly_datagrams::a_leader_that_signs_a_header_for_each_shred_costs_a_head_no_more_signature_checks`, and
`headers_of_many_slots_in_one_ancestor_wave_cost_one_signature_check_for_each_set`, which varies the slot too.

## Cost

A map that needs only a small raise now takes about ten passes, where it took a few. A leader that sends two versions of a set in one ancestor wave has only the first relayed.

## Failed tries

This one was not built: refusing a second header for a remembered slot and set number would pass the test. But by reading, a leader can vary the slot until the
512 remembered headers are pushed out, and a hostile head could have a relay refuse the true header. The bound has to be for each wave and sender.

## Review

An independent review of the relay maps' half checked, by reading, that the caps only grow with the raise and that the last raise is always enough, so the bisection cannot fail.
The changed test fails if the steps are tried one by one again. It counts only passes that allocate.

A review of the other half found that `headers_of_many_slots…` passed with a bound for each header's slot, too: 2,000 of its 2,048 shreds were malformed, since they
named a previous set in another slot. All are now well-formed, which the test asserts. With that wrong bound it counts 401 checks, and with the fix 9.
