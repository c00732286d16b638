# 64: A leader could make a map or a datagram very costly (half fixed)

## How it showed

A relay map with one member of next to no stake took thirty times as long to lay out as the default one. And one datagram, the map of an ancestor wave,
cost a head 2,049 signature checks.

## Cause

The caps on duty were raised a sixteenth at a time, with a pass over all members for each of some hundreds of steps. For the checks, the leader signs another
header for each shred, and lets them all wait for the map.

## Fix

The raise is found by bisection among the same steps, so the trees are the same. **The signature checks are not fixed,** and their test is expected to fail.

## Tests

`costly_datagrams::no_relay_map_costs_many_times_more_to_lay_out_than_the_default_one`. It compared times. It now compares the bytes that are allocated, which count the
passes, with the same factor of ten.

`costly_datagrams::a_leader_that_signs_a_header_for_each_shred_costs_a_head_no_more_signature_checks` still fails.

## Cost

A map that needs only a small raise now takes about ten passes, where it took a few.

## Failed tries

None was built for the checks. Refusing a second header for a remembered slot and set number would pass the test. But by reading, a leader can vary the slot until the
512 remembered headers are pushed out, and a hostile head could have a relay refuse the true header. The bound has to be for each wave and sender.

## Review

An independent review of the relay maps' half checked, by reading, that the caps only grow with the raise and that the last raise is always enough, so the bisection cannot fail.
The changed test fails if the steps are tried one by one again. It counts only passes that allocate.
