//! The test bench: it runs nodes through a scenario, and checks that they keep their promises.
//!
//! A [`scenario::Scenario`] and its seed fix a [`plan::Plan`]: the nodes, the faults, the blocks
//! and what consensus does with them. A runner acts the plan out and notes what happens in a
//! [`record::Record`]. From that alone, [`check::check`] makes a [`report::Report`].

pub mod bench;
pub mod check;
pub mod cluster;
pub mod dice;
pub mod explore;
pub mod link;
pub mod mischief;
pub mod plan;
pub mod planner;
pub mod record;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod time;
pub mod world;
