# A full block after small ones can need repair (open)

An independent test of networks found this among 240 processes on 32 cores, with 12% loss in runs of eight, on one seed of three. A lack of processor time may be part of it.

It needs a quiet machine, and was not run again. The cause is not known, and there is no test.
