# 771. A version that was read late left no trace

## How it showed

A node was paused for 6 s, and then read two versions from its socket. It fetched and rooted one, and nobody reported the other. An independent test of the wire found it, on real processes.

## Cause

A shred that did not enter memory was compared with what the store had at that moment, and was then dropped. The same held for one that was early, outside the coding rule, an unexpected answer, or half of a proof.

## Fix

Every such shred is checked and kept as a witness, within its signer's ration. [The design](../evidence-by-signer.md) has the options.

## Tests

`versions_that_come_late_or_early_by_any_route_are_proved`. The case that showed the bug passes on real processes.
The bounds have `a_key_has_few_witnesses_kept_in_slots_that_it_has_not_led_and_spends_no_other_keys_ration` and `late_copies_of_a_rooted_block_leave_no_witness`.

## Cost

One signature check and 1.4 kB of disk for each set that a node does not take, until its block is rooted.
