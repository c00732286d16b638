# With stripes and one lane, a leader finishes late (open)

Runs on many machines found this: 100 to 360 ms after the last byte, against 25 with relay maps. The cause is not known.

One simulated run of 20 nodes, with streamed blocks of 8 MB at 15% loss, did not show it: leaders finished after 10 ms either way. So it has no test yet.

Nor did eight slots of `fifty-machines`, simulated with `protocol.stripes` on and off, and with all processors at full, half and quarter speed.
Leaders finished 12 to 45 ms after their slots with stripes, and 20 to 106 ms with relay maps. The real run had 250 machines that stalled at times, which simulated nodes do not.
