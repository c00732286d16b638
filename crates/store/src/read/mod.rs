//! Reading a store, from any thread, while it is written.

pub mod blocks;
pub mod cache;
pub mod lookup;
pub mod reader;
pub mod recent_sets;
pub mod replay;
pub mod shared;
