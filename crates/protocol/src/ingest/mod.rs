//! Collecting shreds into sets, and sets into blocks.

pub(crate) mod assembly;
pub(crate) mod parked;
pub(crate) mod partial_set;
pub(crate) mod unopened;
pub(crate) mod vetting;
