//! Stand-ins for time, threads, the network and the machines. Nothing here judges a node.

pub mod data_disk;
pub mod machine;
pub mod mount;
pub mod network;
pub mod process;
pub mod snapshot;
pub mod tasks;
