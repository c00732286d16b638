//! What the documents promise a client, as checks that know nothing of how a node works.
//!
//! The [`ledger`] is the truth: every block that was ever signed, and the finalized chain. A
//! [`node::NodeModel`] is what one node has been asked and has confirmed. The other modules check
//! an event or an answer against those two, and note what it confirms.

pub mod calls;
pub mod events;
pub mod ledger;
pub mod node;
pub mod proofs;
pub mod publishing;
pub mod reads;
pub mod recovery;
pub mod subscriber;
#[cfg(test)]
mod tests;
