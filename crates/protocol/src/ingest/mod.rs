//! Collecting shreds into sets, and sets into blocks.

pub(crate) mod assembly;
pub(crate) mod partial_set;
