//! Which blocks the chain lacks (T3). The broadcast fetches them, one by one.

pub mod mending;
pub mod status;
pub mod wants;
