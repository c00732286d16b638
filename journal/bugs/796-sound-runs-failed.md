# Sound runs failed

An independent test of networks found this. The checker did not count corrupted packets as lost, or total loss as a cut. It now does, from a loss of 90%.
The last three tests of `crates/check/src/tests/network.rs` show it.
