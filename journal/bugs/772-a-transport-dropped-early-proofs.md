# 772. A transport dropped the proof of a slot that it had not opened yet

## How it showed

Leaders were listed, and both versions came 100 ms before the opening. Each transport delivered one, and none reported anything. An independent test of the clients' interfaces found it, on real processes.

## Cause

The broadcast passes up whatever it cannot settle in a fresh and open slot, and a transport threw all of that away.

## Fix

A transport handles it as a ledger does, in memory. It keeps a shred of each set and each proof until the slot has not been live for 15 s. [The design](../evidence-by-signer.md) has the options.

## Tests

`versions_that_come_before_their_slot_is_opened_are_reported`. The case that showed the bug passes on real processes.

## Cost

Up to 16,384 shreds in memory, or 25 MB.
