//! What crosses the boundary of the protocol: the actions and events that come out, and the contract with the store.

pub mod action;
pub mod actions;
pub mod errors;
pub mod query;
pub mod storage;
