# With stripes and one lane, a leader finishes late (open)

Runs on many machines found this: 100 to 360 ms after the last byte, against 25 with relay maps. The cause is not known.

One simulated run of 20 nodes, with streamed blocks of 8 MB at 15% loss, did not show it: leaders finished after 10 ms either way. So it has no test yet.
