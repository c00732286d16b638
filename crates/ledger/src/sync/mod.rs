//! Which blocks the chain lacks (T3). The broadcast fetches them, one by one.

pub mod mending;
pub mod plan;
mod rota;
pub mod status;
pub mod wants;
pub mod window;
