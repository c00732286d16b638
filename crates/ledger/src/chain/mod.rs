//! The completed blocks: the tree of forks, the root and the way to it, pruning, the reports of
//! missing slots, and the state of the store that holds them.

pub mod bulk_queue;
pub mod deadlines;
pub mod finality;
pub mod forgetting;
pub mod forks;
pub mod lineage;
pub mod orphans;
mod pruning;
pub mod records;
pub mod trail;
pub mod write_queue;
