# 54: Swapping transport keys or ports renewed the allowance for a stranger's address

## How it showed

With an epoch in each slot, a silent member that swapped between two transport keys had a stranger sent 60 MB in 20 s, against 83 kB.
Swapping between two ports did the same, and so did swapping between the stranger's address and its own.

## Cause

Each change of key or address began the member's allowance afresh.

## Fix

A new transport key leaves the address as it is, since a challenge proves an address and not a key. A new address starts with what the member's
earlier addresses used and never answered for. Only a new holder of the index starts afresh.

Each move also restarted the quick retries of probes, so a member that swapped ports drew 26 probes a second from each node instead of 3.
A peer that has never answered now keeps its backoff when it moves.

## Tests

In `moved_addresses`:

- `a_new_transport_key_in_each_epoch_does_not_keep_the_blocks_going_to_a_strangers_address`
- `swapping_ports_does_not_keep_the_blocks_going_to_a_strangers_address`
- `answering_at_home_in_between_does_not_keep_the_blocks_going_to_a_strangers_address`

## Cost

A member that has once left an address silent, such as a mistyped one, gets no allowance at its later addresses from the nodes that saw that. Each of them
sends it nothing until it has answered a challenge there, so it may need repair for the first block or two after such a move.

## Failed tries

None. Refilling the allowance only after an answer was considered and left, since the member can answer at its own address between two visits to the stranger's.

## Review

An independent review read the allowance through changes of key, address and index, and the way round it as a guest. It found nothing.
