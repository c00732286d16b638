//! Describes an experiment, and everything that both ways of running one have in common.
//!
//! A [`scenario::Scenario`] file and its seed fix a [`script::Script`]: the nodes, the faults, the
//! blocks, and what consensus does with them. A *runner*, which is either `kestrel-sim` or
//! `kestrel-testnet`, acts the script out over the network model in [`link`], and writes down what
//! happens in a [`record::Record`]. `kestrel-check` then judges the run from that record alone.

pub mod digest;
pub mod link;
pub mod record;
pub mod rng;
pub mod scenario;
pub mod script;
pub mod time;
pub mod world;
