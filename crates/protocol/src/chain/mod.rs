//! The completed blocks: the tree of forks, the root and the way to it, pruning, the reports of
//! missing slots, and the state of the store that holds them.

pub(crate) mod bulk_queue;
pub(crate) mod deadlines;
pub(crate) mod finality;
pub(crate) mod forks;
pub(crate) mod lineage;
mod pruning;
pub(crate) mod records;
pub(crate) mod trail;
pub(crate) mod write_queue;
