# With stripes and one lane, a leader finishes late (open)

Runs on many machines found this: 100 to 360 ms after the last byte, against 25 with relay maps. The cause is not known.

One simulated run of 20 nodes, with streamed blocks of 8 MB at 15% loss, did not show it: leaders finished after 10 ms either way. So it has no test yet.

Nor did eight slots of `fifty-machines`, simulated with `protocol.stripes` on and off, and with all processors at full, half and quarter speed.
Leaders finished 12 to 45 ms after their slots with stripes, and 20 to 106 ms with relay maps. The real run had 250 machines that stalled at times, which simulated nodes do not.

**A part of it shows among 250 simulated nodes** on 700 Mbit/s at 15% loss, with streamed blocks of 8 MB: leaders finish after 41 to 59 ms with stripes, and 32 with relay maps. With `second_copy = false` they finish after 13.
Second copies take about nine tenths of that link. With stripes a leader is also a carrier, and sent about 7 MB more in each slot, from which a relay map excuses it. The rule that leaves second copies out does not count that duty.

The real run's leaders had also measured limits. Under a slow pace, second copies then followed each batch while the pace stood idle, which would add up to 190 ms to such a block. They now leave beside the first. No real run has been made since.
