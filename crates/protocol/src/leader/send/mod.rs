//! Sending a block's signed sets to the heads of their trees, at a pace that the links can carry.

pub(crate) mod batch;
pub(crate) mod queue;
mod second_copies;
