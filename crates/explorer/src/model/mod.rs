//! What the documents promise a client, as checks that know nothing of how a node works.
//!
//! The [`ledger`] is the truth: every block that was ever signed, and the finalized chain. A
//! [`node::NodeModel`] is what one node has been asked and has confirmed. The other modules check
//! an event or an answer against those two, and note what it confirms.
//!
//! Each lane makes the promises of a cluster with one lane. So it has a ledger of its own, and a model
//! of its own at each node. What holds for a whole node is noted in the models of all its lanes.

pub mod calls;
pub mod cuts;
pub mod events;
mod forgetting;
pub mod guesses;
pub mod ledger;
pub mod node;
pub mod places;
pub mod proofs;
pub mod publishing;
pub mod reads;
pub mod recovery;
pub mod subscriber;
#[cfg(test)]
mod tests;
