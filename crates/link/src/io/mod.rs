//! What every layer reads ([`env`](mod@env)), sends ([`outputs`]) and counts, and the work that a simulator may cache.

pub mod compute;
pub mod counters;
mod datagrams;
pub mod env;
pub mod outcome;
pub mod outputs;
mod pacer;
pub mod port;
pub mod run;
pub mod shard_port;
