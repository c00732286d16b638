# A full block after small ones can need repair (open)

An independent test of networks found this among 240 processes on 32 cores, with 12% loss in runs of eight, on one seed of three. A lack of processor time may be part of it.

It needs a quiet machine, and was not run again on real processes. The cause is not known.

The simulator does not show it, so there is no test. On seeds 1 to 4 of the same scenario no pair needed repair, and 4 to 11 of about 12,000 needed a later wave.
