//! What crosses the boundary of the protocol: the actions and events that come out, and the contract with the store.

pub(crate) mod action;
pub(crate) mod actions;
pub(crate) mod errors;
pub(crate) mod query;
pub(crate) mod storage;
