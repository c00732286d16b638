//! What crosses the boundary of the protocol: the inputs that every part may read, the actions and
//! events that come out, and the contracts with the store and the simulator.

pub(crate) mod action;
pub(crate) mod compute;
pub(crate) mod counters;
pub(crate) mod env;
pub(crate) mod errors;
pub(crate) mod outcome;
pub(crate) mod outputs;
pub(crate) mod query;
pub(crate) mod storage;
