//! Forgetting history.
//!
//! One [record](records::to_forget) moves the start of each lane's chain, and is all that a caller waits for. The
//! [sweeper] then gives the space back, and the next checkpoint that of the index.

mod pins;
pub mod records;
pub mod sweeper;
