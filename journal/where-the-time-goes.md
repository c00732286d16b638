# Where the time goes

## The questions

1. **Among 2,000 real validators, what is a block waiting for, and how far is that from the least possible wait?** One machine carries 1,000 nodes with 250 kB, and has no real network between them.
2. **What load do those machines carry with wire format 7, the shards and the control law?** None of the three has run on more than one machine.

Thirty machines come first, to rehearse the scripts and choose the loads.
